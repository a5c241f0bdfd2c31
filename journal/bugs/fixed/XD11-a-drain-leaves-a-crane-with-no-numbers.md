# XD11. Commands that a drain or a takeover cuts off get no number at the crane

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A desk drove through a host that was drained. 19 of its commands were neither delivered nor numbered at the crane. A takeover left 201.

**Cause.** Only the old host could tell the true end of its epoch, and the crane no longer hears that host.

**Fix.** Commands have [the count](../../decisions/one-count-and-the-copy.md) that video has. The desk counts them under each grant, a host passes the place on, and the crane subtracts. It reports the gap as `lost_after_end`, once, whether the count or a host tells first.

At first the count was a port's own, so a desk's reload just before a take began it anew. A tester of this fix (a model) found that, as ZD4.

**Cost.** A Count frame for the first second of each epoch of commands, on both hops.

**Tests.** `commands_that_a_takeover_a_take_or_a_drain_cuts_off_get_numbers_at_their_crane`, and the one after it.

**Later.** At first the gap showed only in the same grant's next epoch, and only to the same run of the crane. A desk now tells all its hosts each drive's total, and the crane keeps its epochs' places in [its notes](../../decisions/one-outcome.md).
An epoch that had messages and no count is subtracted too. Tests: `so_do_those_of_a_drive_that_ends_in_a_cut_and_whose_host_then_dies`, which failed before, and two in `runtime/tail/tests.rs`.

**Not covered.** A drive of which the crane never had a count, or whose desk crashes, if its host dies too.
