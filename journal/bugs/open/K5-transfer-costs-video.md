# K5. A transfer of the same priority costs video 0.9% after a cut

Status: fixed in part

**How it shows.** It takes large frames, and a transfer that fills the radios. Real processes missed 0.85%, and nothing with the transfer at low priority.

**Cause.** A frame got only every other turn, although the transfer had 2 s of time. And the video planned on half of each path, which is less than a copy on each, while the transfer spent its half on redundancy that it did not need.

**Fix.** A stream with time waits for one with none (`stream/sharing.rs`). Within a priority, streams are planned and served in tiers, each with twice the deadline of the one before. Streams that offer more than their even share, or than the earlier tiers leave, go last.
An earlier tier leaves the later ones what they need, up to their even share. It gives up a copy only for half of that share. The need is 1.1 copies, plus 150 ms divided by the time that the stream has left. K6's fix is what lets a transfer live on so little.

**Tests.** `found/k5-*`, `reported/transfer-as-fast-as-the-video.toml`, `reported/transfer-faster-than-the-radios.toml`, and for the even share `reported/flood-beside-a-transfer.toml`, `reported/fast-transfer-before-a-slow-one.toml` and `reported/transfer-within-its-share-does-not-fit.toml`.

**The first case** (`run k5`) misses 0.053%, against 0.94%. Video and a transfer of 20 Mbit/s each miss 0.002% and nothing in bursts of 20, against 0.60% and 0.03%. In fades of 10 ms they miss 0.10% and nothing, against 0.86% and 0.32%:
the radios then have no room for the video's repairs.

These are 200 random mixes of two to four streams with one path cut, with the fixes of K4, K6 and K11, and the first form of this one. They were also used to choose the design. A stream *fits* if its share holds 2.9 copies, or 1.3 with a deadline of 250 ms or more.

| streams | count | mean missed, before | after | over 0.1%, before | after |
| --- | --- | --- | --- | --- | --- |
| all of the mix fit | 303 | 0.090% | 0.030% | 28 | 15 |
| this one fits | 116 | 0.186% | 0.049% | 17 | 11 |
| it does not fit | 145 | 17.0% | 15.4% | 112 | 98 |

In 120 fresh mixes, before the last rule of the fix, those in which all streams fit miss 0.036%, against 0.146%. One light stream missed 96% there, which that rule mends. No fresh mixes were played after it.
At that stage 2,000 runs of the swarm passed, and 500 port days missed 0.0011% at a wire ratio of 3.04, as before.

These are all the runs on real processes, at the same stage and with a debug build. The check found its own timing spoiled in each.

| case | missed | before |
| --- | --- | --- |
| `transfer-heavy` | video 0.019% | 0.62 to 0.85% |
| `transfer-at-cut` | video 0.003%, light video 0.006% | held |
| `upload-at-cut` | camera 0.002%, status none, commands 0.098%, and over 0.1% on two of four cranes (K1) | commands 0.06 to 0.5% |

**Cost.** The wire ratio of the mixes goes from 2.65 to 2.66. A transfer that does not fit loses more: 3.1% in the first case, against 2.2%, and in some mixes 50 to 80%, against 3 to 22%.

**Tried.** The first form judged the even share by the streams' rates, without their redundancy. In a fresh mix, a fast transfer then cost a slow one with more time 69%.
It also gave a transfer that did not fit its whole even share, and video of 20 Mbit/s missed 0.35%, against 0.025% now.
A fixed need of 1.2 copies cost a transfer with a deadline of 300 ms 2%.

## The attack

A separate review traced the transfers with 300 ms, which the fix had made worse, and played transfers that send in bursts.

| what was wrong | now | test |
| --- | --- | --- |
| A transfer spent all its room on second copies and had no repairs. It missed 0.75%. | With a long window and no room to spare on lossy paths, it sends each symbol once, and the rest as dense repairs. It misses nothing. | `found/k5-transfer-with-300-ms.toml` |
| An upload kept its repairs from leaving. It missed 0.64%. | See [K4](../fixed/K4-light-low-priority-stream-misses.md). It misses nothing. | `reported/upload-beside-a-tight-transfer.toml` |
| Bursts of three transfers put the video over its even share, and so behind all of them. It missed 13%, against 0.013% before the fix. | Their lag and their margin no longer count against it. If it does go last, they take turns with it. It misses nothing, and they 8 to 20%: see below. | `reported/video-beside-three-bursty-transfers.toml` |
| After a cut, the video kept a second copy on clean radios, and transfers missed 16%. | It gives that copy up, and nothing is missed. | `reported/transfers-on-clean-radios.toml` |

In 100 fresh mixes, before the last of these, the 22 transfers of normal priority that fit miss nothing. Two were over 0.1% before K5's fix, and one after it.
Those that do not fit miss 17% on average, as after that fix, against 11% before it. In seed 9029 a transfer that is within its even share, beside video and a flood, misses 7.3% against 0.56%. That is the bug that is left.

With all of these, 1,000 fresh runs of the swarm pass, and 200 port days miss 0.0006%, against 0.0005% before them.

Letting every stream with more time join one that goes last was tried. It cost a slow transfer 4.3%. Dense repairs cost more processor time than copies, which was not measured.

## The second copy

The fix let every earlier tier keep a copy on each path, also where that left the later ones less than their even share. Three things were wrong with that.

| what was wrong | missed before, and now | test |
| --- | --- | --- |
| On a reliable path the copy is only cover for a cut, after which the stream would not fit anyway. It now gives way to the even share. | three transfers on clean paths: 12%, 0 | `found/k5-second-copy-crowds-out-transfers.toml` |
| A transfer kept second copies too. From a deadline of 150 ms on, a tier has no claim beyond its even share. | the later transfer: 3.0%, 0 | `reported/transfers-with-different-deadlines.toml` |
| A tight transfer's repairs wait for an idle path, and a flood of its own priority never let it be idle. A stream that goes last now waits for them. | the transfer: 6.0%, 0 | `reported/transfer-with-repairs-beside-a-flood.toml` |

These are 300 fresh mixes, played after the last change, with that of [K4](../fixed/K4-light-low-priority-stream-misses.md#on-overfull-paths). Three in ten have clean paths. Each cell has the mean missed, and the streams over 0.1%.

| streams | count | 99ec7fc5 | before | now |
| --- | --- | --- | --- | --- |
| light ones that fit | 264 | 0.17%, 18 | 0.003%, 4 | 0.003%, 3 |
| video that fits | 243 | 0.052%, 13 | 0.050%, 13 | 0.047%, 11 |
| transfers that fit | 110 | 0.91%, 17 | 0.45%, 6 | 0.62%, 6 |
| light ones that do not fit | 24 | 23%, 15 | 10.5%, 8 | 7.2%, 8 |
| other streams that do not fit | 194 | 14.3%, 122 | 16.6%, 106 | 17.3%, 106 |
| the worst of each mix | 300 | 9.4%, 119 | 9.5%, 93 | 9.8%, 93 |

"Fit" counts a higher priority at the redundancy that it needs, and it may take more. So an upload can fit and still starve, and those lose more since K4's last change. The wire ratio is unchanged, at 2.65.

**What is left.** On lossy paths, video keeps two copies although a transfer within its even share then does not fit. Expected to fail: `open/k5-no-room-beside-two-copies.toml`, whose transfer misses 3.4%.
Two copies, and the transfer with its least repairs, take more than the radios carry, so one of them has to lose. To take it from the video is this bug as it first showed, which breaks the brief's promise. So that part of the fix stays.

**Tried.**

- No wait for an idle path with a long deadline. It mended the third row, but kept a backlog in front of the video, which missed 0.021% against 0.012% in 72 mixes.
- Every later tier waiting for an earlier one's repairs. Transfers that only just fit lost twice as much or more.
- A transfer's whole need beyond its even share. A slower one then lost 9%, against 0.8%.
- Sources spread over the paths by their room, where no path has room for all. It gained nothing.

## A last reading

By a separate review, which ran nothing.

The changes to the tiers and to the limit on gap repairs (K6) show no panic or hang. The window's end never goes back, and the sorts use a total order. The test in `gap.rs` keeps its values.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.

The mixes of [the second attack on K4](../fixed/K4-light-low-priority-stream-misses.md) include transfers. Those that fit miss as much as at 05bc39f0. Those that do not fit miss 12.2% in place of 11.6%, and 48% in place of 46% with low priority.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Video and a transfer of the same priority do not both fit | The transfer loses more than an even share. In repeated cuts the video has little margin | Give the transfer low priority, or follow its target rate |
