# S19. After a receiver's pause, short bursts of loss are taken for long fades

Status: fixed

**How it showed.** In seed 1300024217 of the swarm, 31 messages missed after a pause of 4 s, against 6.5 without it. The excess took about 30 s to go.

**The cause.** A burst's duration is its packets times their spacing, and the spacing is the time between two reports over the packets that they count. Across the pause it came out many times too long.
Bursts of 5 ms seemed to last 15 ms, so the path got no dense repairs. 99ec7fc5 missed about 18 messages both with the pause and without it.

**The fix.** A report that comes over 500 ms later than the peer's interval is left out of the loss estimates, like an outage (`path/estimator.rs`).

**The test.** `found/S19-*` failed before, and is the first case. The run now misses 6 messages, where it missed 33.

**A second case** failed on 2 of 30 other seeds, by 31 misses against 8. The radio was congested when the pause began, and `bursts_overflow` stayed set. It no longer shows: `found/S19-pause-begins-in-congestion.toml` passes on 256 seeds with no ceiling.
Which change ended it was not traced. To forget the overflow sooner had changed nothing, and was not kept.

**The cost.** Losses during such a silence, and for 100 ms after it, are not counted.

Scenario files are under `crates/hawser-sim/tests/`. All figures are from the simulator.
