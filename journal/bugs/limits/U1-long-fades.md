# U1. No sender keeps the 99.9% in fades of over 60 ms

Status: open

**How it shows.** With the fibre cut and independent fades of 100 ms, the test misses 0.39%.

**Cause.** Both radios are sometimes in a fade for longer than the deadline allows.

**Why no fix can mend it.** A message is lost for certain if each path is in a fade from its send until the last moment at which that path is in time. That is 35 ms on 5G, and 20 ms on the microwave.
With 5% loss in independent exponential fades of mean *m*, at least 0.25% × e^(−55 ms / *m*) are lost. That is over 0.1% when *m* is over 60 ms.
With fades of one fixed length it is 0.25% × (1 − 35 ms / *m*)(1 − 20 ms / *m*), which is over 0.1% from 77 ms.
This proves nothing about shorter fades, which are [K10](../open/K10-video-misses-in-fades-of-15-ms.md), nor about bursts that are counted in packets: more packets end those sooner.

**Tests,** expected to fail: `open/U1-*`.

The figures are of 2b92335. `open/` is in `crates/hawser-sim/tests/`.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
