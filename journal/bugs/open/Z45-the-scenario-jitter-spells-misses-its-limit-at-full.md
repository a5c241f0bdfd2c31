# Z45. The scenario jitter-spells misses its limit at full size

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** There was no time to try one.

**Test.** `folders.rs` now plays it at full size. The mean of its eight seeds keeps the limit, so that passes. Two of them miss it by a hair, with 99.9696% and 99.9688% against 99.97%. That is a line of `known-failures.txt`.

[The README](../../../README.md#known-issues) lists it.
