# RG1. On one clean path, a sender drops video that needs half of the path's rate

Status: fixed

**Found by** the outside test of regressions (a model).

**How it showed.** At 2,000 messages a second on a path of 40 Mbit/s, 29 of 120 starts missed over 0.1%, and the worst 24%.

**The cause.** A connection's only path starts with bursts of 0.5 ms, but its thread let input gather for 1.5 ms between turns. So the path stood idle for half of the time, and carried about half of its rate. Only a path that was nearly full cut a turn short. The simulator shows it only with a `sender_thread`; 28 scenarios with none missed nothing.

**The fix.** Gathering also ends in time for the pacer while packets wait for a path whose bursts are reduced. That includes a path with a short queue.

**The cost.** More turns while packets wait for such a path. Their processor time was not measured.

**The test** is `found/RG1-video-on-one-clean-path.toml`, which missed 35% before and misses none now.
