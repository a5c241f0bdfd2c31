# Z31. An idle connection stays at a sick relay

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** In part: an idle connection now takes the verdict of another connection of its trunk. That has no test. A trunk whose connections are all idle finds nothing, one with only a few light ones needs well over 2 s for a loss, and a relay that is slow from the start still counts as usual.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
