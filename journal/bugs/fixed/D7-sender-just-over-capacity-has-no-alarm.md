# D7. A sender just over its capacity loses messages with no alarm

Status: fixed

**How it showed** (at 2b92335). At 1.1 to 1.2 times its capacity, 0.7 to 3.2% are missed for as long as the load lasts, with no alarm.

**Cause.** A path sends at most one burst of 2 to 4 ms in each call (`connection/path/pacing.rs`). In long turns the redundancy expires in the path's queue. The wait settles at 14.5 ms, just under the limit of 15 (`endpoint/load.rs`).

**Fix.** A sender whose messages have a standing wait of over 10 ms for 24 intervals raises `overloaded` on each live connection. It still pauses nothing, since in a trial that made the misses 22%.
On two seeds, 20 and 21 cranes missed nothing and raised no alarm. 22, 23 and 24 missed 0.6, 1.9 and 3.6%, all with the alarm. No command was missed, and 15 to 20 cranes were whole.

**Test.** `a_sender_that_loses_messages_for_want_of_time_raises_the_alarm`, which was also the first case.

**Cost.** The alarm can come again each time the wait has fallen and risen. A thread with one connection stays silent, as `the_last_stream_is_never_paused` demands.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

By reading only: the alarm uses the time since a message was queued, and not the age that `send_at` gives it, so old messages cannot raise it.
