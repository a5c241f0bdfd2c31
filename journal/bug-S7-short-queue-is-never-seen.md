# S7. A queue of 3 ms is never seen if the configured rate is too high

Status: open

**How it shows.** Messages of 64 KB go over a link of 85 Mbit/s, with no rate given and no fault. Nothing is delivered for 3.7 s. Video on a link of 15 Mbit/s that is configured at 100 misses 2.7% with a queue of 3 ms, 0.6% with 5 ms and 0.05% with 10 ms.

**Cause.** An overflow counts only with a queue of over 3 ms in four intervals in a row (`connection/path/congestion.rs`).

**Lead.** Count lasting loss at a steady rate as an overflow. It has not been tried.

**Tests,** expected to fail: `open/S7-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
