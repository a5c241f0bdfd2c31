# Z20. Anybody on the host can write to a gateway

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of G18 shows one case of it.

[The README](../../../README.md#known-issues) lists it.
