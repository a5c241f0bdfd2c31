# S16. After a short outage, the repairs of an urgent stream stall the others

Status: fixed

**How it showed.** Seed 1300020897 of the swarm has one path, which is out for 0.23 s, and deadlines of 785 ms. A stream of normal priority then stalled for 850 ms. It missed 29%, against 7% at 99ec7fc5.

**The cause.** An outage that is shorter than the deadline counts in the loss rate, which becomes 55%. So the stream of high priority sends two dense repairs for each source.
The repairs for a gap (K6) came on top of those, and together they took the whole link.

**The fix.** A source and two repairs stay the most that a path sends for a symbol. Beyond that, a repair for a gap takes the place of a dense one (`schedule/queue.rs`).

**The tests.** `found/S16-*` failed before. Two tests in `queue.rs` check the exchange, and that its debt ends with the tick.

**The first case** passes. The stream misses 7% again, and the urgent one nothing.

**The cost.** None was measured. **Not tried:** to leave such an outage out of the loss rate. The repairs for a gap follow that rate, so they would need one of their own.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

## The attack

A separate review compared urgent streams of 50 and 1,000 messages a second before and after this group of fixes, on one and two paths, with deadlines of 60 and 300 ms.
At 5% loss, in bursts of 20 or fades of 30 ms, the misses were the same in all 16 cases. At 20% loss they rose by at most an eighth.
