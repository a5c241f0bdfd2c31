# WA2. Pauses in turn near the edges of a forward queue are silently late

Status: open

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** A forward queue of 20 ms begins. 100 ms later the receiver hides 20 ms, and 0.3 s later the sender. The queue drains 20 ms after that. In 6 runs of 6, 72 to 107 messages are up to 79 ms old, and are not named. With 50 ms at each edge, c538f867 has it in 6 of 6 too.

**Cause,** by reading. `Heartbeats::step` in `clock/queues.rs` takes the least of two heartbeats beyond the good answer. They are up to 60 ms apart, so one lies outside the queue, and neither edge shows a step. It is a gap in VJ1's fix.

**Fix.** No time. To try: heartbeats and echoes fall together at the receiver's pause. That would also name a forward spike that ends just as a queue begins on the way back.

**Test.** Its script is expected to fail.
