# K5. A transfer of the same priority costs video 0.9% after a cut

Status: fixed

**How it shows.** It takes large frames, and a transfer that fills the radios. Real processes missed 0.85%, and nothing with the transfer at low priority.

**Cause.** A frame got only every other turn, although the transfer had 2 s of time. And the video planned on half of each path, which is less than a copy on each, while the transfer spent its half on redundancy that it did not need.

**Fix.** A stream with time waits for one with none (`stream/sharing.rs`). Within a priority, streams are planned and served in tiers, each with twice the deadline of the one before. A stream that offers more than its even share goes into the last tier.
An earlier tier leaves the later ones what they need, up to their even share, and gives up repairs before copies. The need is 1.1 copies, plus 150 ms divided by the time that the stream has left. K6's fix is what lets a transfer live on so little.

**Tests.** `found/k5-*`, `reported/transfer-as-fast-as-the-video.toml`, and for the even share `reported/flood-beside-a-transfer.toml`.

**The first case** (`run k5`) misses 0.053%, against 0.94%. Video and a transfer of 20 Mbit/s each miss 0.002% and nothing in bursts of 20, against 0.60% and 0.03%. In fades of 10 ms they miss 0.10% and nothing, against 0.86% and 0.32%:
the radios then have no room for the video's repairs.

These are 200 random mixes of two to four streams with one path cut, with the fixes of K4, K5, K6 and K11. They were also used to choose the design. A stream *fits* if its share holds 2.9 copies, or 1.3 with a deadline of 250 ms or more.

| streams | count | mean missed, before | after | over 0.1%, before | after |
| --- | --- | --- | --- | --- | --- |
| all of the mix fit | 303 | 0.090% | 0.030% | 28 | 15 |
| this one fits | 116 | 0.186% | 0.049% | 17 | 11 |
| it does not fit | 145 | 17.0% | 15.4% | 112 | 98 |

**Cost.** The wire ratio of the mixes goes from 2.65 to 2.66. A transfer that does not fit loses more: 3.1% in the first case, against 2.2%, and 13% against 6% in the worst mix.

**Tried.** A fixed need of 1.2 copies cost a transfer with a deadline of 300 ms 2%.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.
