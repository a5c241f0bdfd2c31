# U3. With no claim about delays, a long cut breaks the 99.9%

Status: a limit

**The safe default.** No file that Hawser writes leaves the claim out unasked. `init --tunnel` did, and so did `fleet` for an inventory with only a tunnel. With the example's 6, 22 and 35 ms,
a cut of ten minutes kept 99.9992, 99.9936 and 99.9974% on three seeds (`program/clocks/long_cut.rs`), against 97.3% with no claim.

**How it shows.** The last ten seconds of a cut of 30, 45, 60 and 120 s miss 0.035, 0.5, 1.9 and 3.0%. On real processes it began after about 25 s. With each path's `min_delay`, the test's run misses nothing.
`hawser check` and `hawser endpoint` warn of such a file, and `hawser fleet` does not write one.

**Cause.** The receiver must report as lost whatever it cannot prove to be in time.

**Why no fix can mend it.** Without a claim, the ends cannot tell 25 ms each way from 50 ms forward and none back, once the allowed drift of 0.2 ms a second has used up the fibre's last sample.
The microwave's provable age is 40 + 8 + 0.2 × *t* ms, so it is useless from *t* = 60 s at the latest. From 85 s, 5G is alone with 10 ms of slack. In fades of 10 ms that loses at least 5% × e⁻¹ = 1.8%.
So "never silently late" and the 99.9% cannot both hold, and we keep the first.

**Tests,** expected to fail: `open/U3-*`.

The figures are of 2b92335. `open/` is in `crates/hawser-sim/tests/`.

[The manual](../../../docs/limits.md#misses-with-a-path-cut) lists it.
