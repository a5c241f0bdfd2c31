# Z18. Unframed receivers log without limit

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of L4 shows one case of it.

[The README](../../../README.md#known-issues) lists it.
