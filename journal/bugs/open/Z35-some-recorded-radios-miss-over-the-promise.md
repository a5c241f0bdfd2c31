# Z35. Some recorded radios miss over the promise

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** There was no time to try one.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
