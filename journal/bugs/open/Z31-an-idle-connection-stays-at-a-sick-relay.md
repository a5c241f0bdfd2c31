# Z31. An idle connection stays at a sick relay

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** In part: an idle connection now takes the verdict of another connection of its trunk. That has no test. A trunk whose connections are all idle finds nothing, one with only a few light ones needs well over 2 s for a loss, and a relay that is slow from the start still counts as usual.

**An attempt, taken back.** Each trunk's opening measures one round trip to its relay. If the standby's was over 20 ms shorter, the first figure from end to end counted as that far above the usual.
A relay that was 30 ms slow from the start was then left. But so was a sound one that was slow for only 100 ms at a console's start. One sample cannot tell those apart, and a centre that starts has many such stalls.
A fix needs many samples, so a relay's status would have to echo a time. Nothing was tried for trunks that are all idle.

**Tests.** `a_relay_that_is_slow_from_the_start_is_left` is an expected failure. `a_relay_that_was_slow_only_at_the_opening_is_kept` failed with the attempt.

[The README](../../../README.md#known-issues) lists it.
