# D7. A sender just over its capacity loses messages with no alarm

Status: open

**How it shows.** At 1.1 to 1.2 times its capacity, 0.7 to 3.2% are missed for as long as the load lasts, with no alarm.

**Cause.** A path sends at most one burst of 2 to 4 ms in each call (`connection/path/pacing.rs`). In long turns the redundancy expires in the path's queue. The wait settles at 14.5 ms, just under the limit of 15 (`endpoint/load.rs`).

**Lead.** A trial only raises the alarm, and that passes the test. Pausing there made the misses 22%, and longer bursts 25%.

**Test,** expected to fail: `a_sender_that_loses_messages_for_want_of_time_raises_the_alarm`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
