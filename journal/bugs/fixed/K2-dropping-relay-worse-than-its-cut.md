# K2. On two paths, a relay that drops data is worse than its cut

Status: fixed

**How it showed.** The cut cost 0.055%. Dropping 45% of the data cost 0.36%, and dropping 30% cost 0.60%. On real processes it was 1.44% against 0.09%.

**The cause.** The path stayed `Active`, so it kept the sources and the repairs, and the sound path got less than after a cut.

**The fix** (`connection/schedule/droppers.rs`). The allocation runs a second time, with such a path taken as down, and the other paths carry that plan. The dropping path keeps its usual share.
A path drops if it loses 10%, and 1.5 times as much as the best path. It also does for 10 s after it has lost a fifth of 100 ms in short bursts (`path/loss.rs`), since its loss rate hides such pulses.

**The tests** are `adversity/liars/droppers.rs`, one in `schedule/allocate.rs`, and the first case, now `found/k2-relay-drops-45-percent.toml`, which passes.

**The sweep** had 194 liars, each against the cut of its path: two or three paths, bursts of 20 or fades of 10 ms, 5 to 100% of the data, the sources, the repairs or one stream, steadily or in pulses.
Each ran for 12 s on three connections. A liar counted as worse beyond 1.2 times the cut and three standard deviations. 31 were worse before. With K3's fix too, one was on a fresh seed: see O11.

| fibre and 5G, bursts of 20; % missed | cut | 30% of data | 50% of sources | 45% for 0.3 s in 4 s |
| --- | --- | --- | --- | --- |
| before | 0.035 | 0.553 | 0.431 | 0.107 |
| after, on a fresh seed | 0.015 | 0 | 0 | 0 |

**The cost.** While a path drops, both it and its cover are sent. The sweep's mean wire ratio rose from 3.13 to 3.32, on different seeds.

With the fixes of K3, K7 and X1, 1,000 fresh port days missed 0.0005% at a wire ratio of 3.06, against 0.0006% and 3.04. None of 2,000 fresh seeds of the swarm failed.

**What failed.** Planning the dropping path as suspect left it with no repairs, which doubled the misses when it was only a narrow 5G whose lost long packets had spoilt its loss rate.
A first test for pulses counted only bursts, and took an honest 5G with jitter for a liar.

**Not covered.** A relay that loses under 10% in long bursts looks like a fading radio, and is planned as one.

## The attack

A separate review ran the sweep on a fresh seed, with the fixes of K1 and O11. One liar of 194 was worse than its cut: 95% of the fibre's data, with 0.048% against 0.009%.
That was chance: over four more seeds of 30 s it cost 0.025%, and the cut 0.038%.

The first cases were run once each on real processes. Stalls of the host, of up to 22 ms, spoiled the timing of both. Every promise held.

| % missed | 45% of the data dropped | cut |
| --- | --- | --- |
| `two-paths-fibre` | 0.004 | 0.209 |
| `two-paths-radios` | 0.155 | 2.848 |

The scenario files that moved to `found/` (K2, K3, K7, X1) are unchanged, and the tests of the Tally's format are as strict as before.

`congestion/shared-radios.toml` missed 0.206% with these fixes, where 0.2% is allowed. It did so too with this rule off (0.210%), and with O11's off. The cause was [K10's fix](../open/K10-video-misses-in-fades-of-15-ms.md), and is mended.
