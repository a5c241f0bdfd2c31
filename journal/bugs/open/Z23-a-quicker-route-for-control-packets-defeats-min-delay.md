# Z23. A quicker route for control packets defeats min_delay

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
