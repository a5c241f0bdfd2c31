# Z8. Multicast on a link with no carrier vanishes

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
