# XD11. Commands that a drain or a takeover cuts off get no number at the crane

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A desk drove through a host that was drained. 19 of its commands were neither delivered nor numbered at the crane. A takeover left 201.

**Cause.** Only the old host could tell the true end of its epoch, and the crane no longer hears that host.

**Fix.** Commands have [the count](../../decisions/one-count-and-the-copy.md) that video has. The desk counts them under each grant, a host passes the place on, and the crane subtracts. It reports the gap as `lost_after_end`, once, whether the count or a host tells first.

At first the count was a port's own, so a desk's reload just before a take began it anew. A tester of this fix (a model) found that, as ZD4.

**Cost.** A Count frame for the first second of each epoch of commands, on both hops.

**Tests.** `commands_that_a_takeover_a_take_or_a_drain_cuts_off_get_numbers_at_their_crane`, and the one after it.

**Not covered.** The gap shows only in the same grant's next epoch. So it gets no numbers if the drive ends before that, or if the crane restarts meanwhile. Nor does a gap beside an epoch that had messages but ended before its count came.
