# K6. A fast stream with a long deadline misses 0.8% after a cut

Status: open

**How it shows.** 41 Mbit/s with a deadline of 2 s, on radios of 70 together, miss 0.8%. 31 Mbit/s with 500 ms, beside light video, miss 0.16%.

**Cause.** Each time that 5G is suspect for a moment, the microwave queues the whole unsettled window as sources (`connection/schedule/queue.rs`). It has no room for that, and no repair leaves meanwhile.

**Lead.** Resend no long window on a path without room for a copy. A trial missed 0 and 0.073%, which is little margin. With the cut in the first second, two other mixes still missed 0.16 and 0.55%.
Aiming every other dense repair at the receiver's oldest gap took those to 0.04 and 0, but needs feedback.

**Tests,** expected to fail: `open/k6-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
