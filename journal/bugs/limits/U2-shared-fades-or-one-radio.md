# U2. No sender keeps the 99.9% in shared fades of over 9 ms

Status: open

**How it shows.** With the fibre cut and fades of 20 ms, radios that fade together miss 3.6%, and 5G alone 2.9%.

**Cause.** During a fade there is no path at all.

**Why no fix can mend it.** A message is lost for certain if 5G is in a fade from its send until 35 ms later, and no other path works meanwhile.
With 5% loss in exponential fades of mean *m*, that is 5% × e^(−35 ms / *m*). It is over 0.1% when *m* is over 9 ms. For 20 ms it is 0.87%, so the proof covers only a part of what we miss.

**Tests,** expected to fail: `open/U2-*`.

The figures are of 2b92335. `open/` is in `crates/hawser-sim/tests/`.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
