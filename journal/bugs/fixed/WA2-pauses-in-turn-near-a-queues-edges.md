# WA2. Pauses in turn near the edges of a forward queue are silently late

Status: fixed

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** A forward queue of 20 ms begins. 100 ms later the receiver hides 20 ms, and 0.3 s later the sender. The queue drains 20 ms after that. In 6 runs of 6, 72 to 107 messages are up to 79 ms old, and are not named. With 50 ms at each edge, c538f867 has it in 6 of 6 too.

**Cause,** by reading. `Heartbeats::step` in `clock/queues.rs` takes the least of two heartbeats beyond the good answer. They are up to 60 ms apart, so one lies outside the queue, and neither edge shows a step. It is a gap in VJ1's fix.

**Fix.** Echoes that have fallen together with a path's heartbeats, and by about as much, are not forgiven (`fell_together`). The script broke in 6 runs of 6 before, and in none after.

**What is left.** A pause within 50 ms of the queue's start can still be silent, since no heartbeat need have crossed the queue by then. That is part of [the limit of two clocks](../limits/N18-N20-two-clocks-cannot-show-every-pause.md).

**Test.** `pauses_in_turn_near_both_edges_of_a_forward_queue_do_not_cover_each_other`. Before the fix, 20 of its 36 runs had a silently late message.
