# K10. The main case misses 0.13 to 0.17% in fades of 15 and 20 ms

Status: open

**How it shows.** With the fibre cut, fades of 15 ms cost 0.14%, of 20 ms 0.13 to 0.17%, and of 30 and 40 ms 0.23%. `docs/performance.md` has lower figures, from before 3020b1f. On real processes single streams missed 0.12% even in fades of 10 ms.

**Cause.** Since 3020b1f, `connection/path/estimator.rs` leaves every gap that spans a deadline out of the loss estimate. That removes the longest fades. So 5% is estimated at as little as 2%, and too few repairs are planned.

**Lead.** Use the second estimate of [K1](bug-K1-slow-stream-misses-in-bursts.md) after a cut, if fades are long. A trial missed 0.096 and 0.090%, at a wire ratio of 3.3 and 3.6 in place of 2.9. That is little margin.
Fades of 20 to 60 ms are not shown to be impossible. For longer ones see [U1](bug-U1-long-fades.md).

**Tests,** expected to fail: `open/k10-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
