# K4. A light stream of low priority misses up to 2.3% after a cut

Status: open

**How it shows.** A stream of low priority and 0.6 Mbit/s misses 0.18%, and one of 1 Mbit/s 2.3%. Beside 20 Mbit/s of high priority in fades, light streams miss 0.23 and 0.31%.

**Cause.** `connection/path/mod.rs` takes it for an upload if it is over 5% of the *traffic*, however little of the path that is. And the repairs of a higher priority may take all of both paths. That is strict priority, so two promises conflict here.

**Lead.** Let *light* also mean under 10% of the path, and have normal repairs leave that much to low priority. A trial missed 0.010 and 0.014%.
With all the trial fixes of K1 to K11, the case with high priority got worse: 0.72 and 0.92%. Keeping the same room from it has not been tried.

**Tests,** expected to fail: `open/k4-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
