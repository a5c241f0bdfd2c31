# K1. A stream of under 600 messages a second misses 0.1 to 0.27%

Status: open

**How it shows.** With the fibre cut, 10, 100, 200, 400 and 1,000 messages a second miss 0.13, 0.20, 0.27, 0.10 and 0.025%. High priority still misses 0.12%. Real processes show the same. `target_miss` does nothing at 100 a second.

**Cause.** `connection/path/estimator.rs` leaves every gap that spans a deadline out of the loss estimate. On a slow stream every burst does, so a radio that loses 5% looks clean.
Also, a burst of 20 packets takes a message and all its repairs. That leaves 5% × 5% = 0.25%.

**Lead.** Keep a second estimate that counts gaps of up to 64 packets. After a cut with no clean path left, let the quickest lossy path repeat a light stream, and add control packets until one window holds 1.5 bursts.
In a trial the four files missed 0.018% at most, for up to 1,000 more packets a second on one path. It broke the trial fixes of D5 and D9. Counting long gaps while all paths are up fails two tests of `overload`, and after every cut fails `busy-host` and `slow-catch-up`.

**Tests,** expected to fail: `open/k1-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
