# Z13. A host that is cut off lists an old assignment

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
