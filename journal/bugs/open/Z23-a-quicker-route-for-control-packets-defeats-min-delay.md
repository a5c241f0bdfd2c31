# Z23. A quicker route for control packets defeats min_delay

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** None was tried. A route that is quicker than `min_delay` makes that claim false, and [N16](../limits/N16-false-claims.md) proves that the samples are then those of a true claim.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
