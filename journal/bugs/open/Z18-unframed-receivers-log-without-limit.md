# Z18. Unframed receivers log without limit

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed in part** with [L4](../fixed/L4-lossy-path-floods-the-log.md). A flood now takes about 200 lines a second, or one for each stream if that is more.

**What is left.** Those lines list every number, so the bytes still grow with the runs of losses.

[The README](../../../README.md#known-issues) lists it.
