# K2. On two paths, a relay that drops data is worse than its cut

Status: open

**How it shows.** The cut costs 0.055%. Dropping 45% of the data costs 0.36%, and dropping 30% costs 0.60%. On real processes it was 1.44% against 0.09%.

**Cause.** The path stays `Active`, so it keeps the sources and the repairs. The sound path gets less than after a cut (`connection/schedule/ratios.rs`, `connection/schedule/allocate.rs`).

**Lead.** Plan a path that loses 10% as suspect while a slower one is sound. In a trial under 0.01% missed. It broke the trial fix of D6.

**Tests,** expected to fail: `open/k2-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
