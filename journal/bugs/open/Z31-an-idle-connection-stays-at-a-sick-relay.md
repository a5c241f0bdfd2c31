# Z31. An idle connection stays at a sick relay

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of M8 shows one case of it.

[The README](../../../README.md#known-issues) lists it.
