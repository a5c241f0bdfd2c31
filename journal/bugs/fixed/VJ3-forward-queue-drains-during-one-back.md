# VJ3. A forward queue that drains during a short queue back brings needless reports

Status: fixed

Found by the outside test of the new check for hidden pauses (a model).

**How it shows.** A forward queue of 15 ms drains while one of 30 ms stands on the way back for 0.3 s. No clock pauses. With `delivery = "50ms"`, 78 to 104 of 700 messages are named as late. [The new check](../../decisions/brackets.md) caused it: c538f867 names none.

**Cause.** `forgive` in `clock/queues.rs` compared the heartbeats at a short echo with those at the earlier good one, so a drained queue counted as a dip.

**Fix.** A pause lowers heartbeats and echoes at once. So a clear fall of the heartbeats does not count if the echoes stayed level across it (`last_drain`). The heartbeats must still not rise when the echoes recover.

**What failed.** To demand level echoes all the way to the short one still named about 90 messages in two of five cases. The last short echo is only half as short, as its queue drains.

**Cost.** One more history is forgiven: the receiver hides *d* just as a queue back shrinks by *d*, and the sender as the way forward does. It has the script's samples.
3,000 fresh days of pauses in turn, from seed 9,000,000, have the same four silently late messages before and after.

**Tests.** `a_forward_queue_that_drains_during_one_on_the_way_back_…` failed before, with up to 132 named. `a_pause_during_queues_in_both_directions_…` guards the other side. The script named none in six runs.

**Left.** A drain of under three times the jitter, or while the echoes change too, still counts as a dip.
