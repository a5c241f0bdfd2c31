# S22. A burst of 20 makes a quick restart take 0.7 s

Status: fixed

**How it showed.** The swarm found it, in seed 1500013937. The sender restarts within 4 ms, and resumes after 563 ms. With 5G alone, 3 of 200 such restarts of a receiver took 560 to 701 ms.

**The cause.** A relay refuses a new process for 150 ms after the old one's last packet. [S6's repeats](S6-burst-delays-a-restart.md) are not sent to a relay that has said why there is no session.
That refusal counted until the next answer. So a burst that began just after it met one packet in each tick, and lasted 400 ms. The tests of S6 keep the end dead for a second, so it is never refused there.

**The fix.** The refusal counts only until two answers are missing (`hop/pool.rs`, `hop/client.rs`). The repeats then start as they do at a silent relay.

**The tests.** `found/S22-*` both failed before. One is the first case, which now resumes in 377 ms. None of the 200 restarts takes over 500 ms.

**The cost.** A refused process whose answers are lost sends the repeats of S6: at most 80 small packets on each path, in its first 500 ms.

**What it does not mend.** Two bursts in one handshake can still take over 500 ms, and the swarm's checker allows for only one. If the sender restarts at once behind the lossy hop, with 5G alone, 9 of 200 runs took 511 to 792 ms before.
Now 9 take 511 to 631 ms. The one whose packets were read had two bursts. If the receiver is behind that hop, one of 200 takes 530 ms, as before.

Source files are under `crates/hawser-proto/src/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

## The attack on real processes

By a black-box test, at 68912aa6. 79 of 80 restarts resumed within 500 ms. One took 1.07 s, and was not traced. The build before had one of 0.77 s.
