# Z35. Some recorded radios miss over the promise

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** There was no time to try one.

**Test.** None, since the recordings have their own licences and are not in this repository. `hawser sim` shows it with [one of them as a path's `radio`](../../../scenarios/README.md#recorded-links). [The last sweep](../../runs/sweeps-of-0.3.md#recorded-radios) has the figures.

[The README](../../../README.md#known-issues) lists it.
