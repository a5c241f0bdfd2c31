# Z4. A take that was held up can still act

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of DA4 shows one case of it.

[The README](../../../README.md#known-issues) lists it.
