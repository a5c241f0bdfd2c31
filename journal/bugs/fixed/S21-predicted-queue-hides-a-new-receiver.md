# S21. A predicted queue keeps a sender from finding a new receiver

Status: fixed

**How it showed.** The swarm found it, in seeds 1500009371 and 1500039799. A receiver of a higher generation takes the relay of one path, and has no other path that is fast enough. The streams stall for 0.8 to 1.2 s.

**The cause.** The sender finds such a receiver by the Initiations that it sends on a failing path. [The fix of S9](../open/S9-late-reports-on-a-thin-path.md) leaves those out while a thin link has a queue.
But that queue is a prediction, from a ninth of the configured rate or from the rate during a dip. The new receiver reports none of the old session's packets, so nothing corrected it.
The sender kept the predicted queue full, and sent no Initiation until the path was down.

**The fix.** A real queue keeps delivering. So the Initiations go again once no report has named a new packet for 100 ms and one packet's time (`path/bottleneck.rs`).

**The tests.** `found/S21-*` both failed before, and are the first cases. The first file failed on 27 of 40 seeds, and now on none.

**The cost.** A thin path that is cut, or whose reports are lost, carries an Initiation every 60 ms, as it did before S9. Of 400 random thin paths behind a cut, 37 report a loss late, with and without the fix.

**Tried.** To send them also before a path's first report made that 44. So a path that was never reported in the session still waited until it is down, if its rate is under 2.7 Mbit/s.

**A path with no report.** The swarm found that case in seed 2610000233. The sender restarts, and so knows no generation. It begins a session with the lower receiver, while the higher one holds the relays of three thin paths.
It finds the higher one after 1.5 s. The file also fails on each of the seeds 1 to 20, after 1.1 to 1.7 s, and on none of them at 2b92335. So this is a regression, by reading from the fix of S9.
With that receiver's quickest path at 2.6 Mbit/s it fails on five seeds of five, and at 2.75 on none. It is not S23 or O10: no listener returns, and the new session begins in time.

**Its fix.** The Initiations also go once such a path has had 100 ms more for its first report, unless its configured rate is itself thin. `found/S21-rival-on-unreported-*` failed on 14 seeds of 14, and now on none of eight.
Without that exception, a restart or take at 128 kbit/s took up to 1.1 s, against 0.6 s. The 400 random thin paths were not played again.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.
