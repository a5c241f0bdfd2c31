# S18. A short queue makes `stream_dropped` blame an honest relay

Status: fixed

**How it showed.** Two seeds of the swarm raised the alarm with no fault. In 1300010201, messages of 44 kB overflow a queue of 3 ms on a path with no `rate`. In 1710001309, a path of 0.12 Mbit/s has a queue of about one packet.

**The cause.** Such a queue drops one stream and passes the others. The alarm (K3) relied on the congestion controller to know that, but the queue is too short for it to see.

**The fix.** The sender counts each stream's packets that left behind its own, or took over 3 ms to leave (`path/by_stream.rs`). The alarm needs more losses than all of those together (`stream/singled_out.rs`).
The stream is still sent as if the path were cut.

**The tests.** `found/S18-*` both failed before, and are the first cases. The tests of K3 still demand the alarm for a relay that drops or delays a stream.

**The cost.** A relay that drops only the later packets of bursts raises no alarm, nor does one on a path where each packet takes over 3 ms. Each path keeps 0.6 KiB more.
A queue that other traffic fills is not known to the sender, and was not tried.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

## The attack

A separate review covered the fix and found no fault. It changes only the alarm. No case of it was run.
