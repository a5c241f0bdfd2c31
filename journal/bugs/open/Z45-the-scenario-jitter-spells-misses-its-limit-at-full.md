# Z45. The scenario jitter-spells misses its limit at full size

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** There was no time to try one.

**Test.** `edge.rs` now plays it at full size. The mean of its eight seeds keeps the limit, so that passes. A single seed can still miss it by a hair.

[The README](../../../README.md#known-issues) lists it.
