# K3. A relay that drops one light stream is worse than its cut

Status: open

**How it shows.** The stream misses 0.24%, where the cut of that path costs it 0.014%. No alarm is raised.

**Cause.** The other streams' packets hide the loss (`connection/path/estimator.rs`), and only an urgent stream is repeated (`connection/schedule/allocate.rs`).

**Lead.** Always send a light stream as if the quickest path were cut. A trial, on top of that for K1, missed 0.019%. An alarm is needed too.

**Tests,** expected to fail: `open/k3-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
