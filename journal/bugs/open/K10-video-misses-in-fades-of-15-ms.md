# K10. The main case misses 0.13 to 0.17% in fades of 15 and 20 ms

Status: fixed in part

**How it showed.** At 2b92335, with the fibre cut, fades of 15 ms cost 0.14%, of 20 ms 0.13 to 0.17%, and of 30 and 40 ms 0.23%. On real processes single streams missed 0.12% even in fades of 10 ms.

**Cause.** Since 3020b1f, the estimator left every gap that spanned a deadline out of the loss estimate. That removed the longest fades, so 5% was estimated at as little as 2%. And the plan aimed at 0.06% from an estimate that rests on a few dozen fades.

**Fix.** A gap is an outage only if it is also eight times as long as the path's usual fade (`path/loss.rs`). From fades of about 12 ms on, the plan's target falls with the sixth power of their length (`schedule/ratios.rs`),
and repairs leave at most 1 ms early, where they left 4 ms early. Neither happens while a thread or the relay is overloaded, and none of this on a path that has been congested lately.

**Measured.** The first cases now miss 0.089% at a wire ratio of 3.75, and 0.080% at 4.05. The ratio was 2.9. On fresh seeds, fades of 20 ms miss 0.087%, and fades of 40 ms 0.11 to 0.15%.
In one run of `fades-10ms` on real processes, the worst video missed 0.096%.

**A bug that the fix caused.** `congestion/shared-radios` missed 0.21%, where 0.2% is allowed, and the added misses came in the second after the cut. Two seconds hold few fades, so some cranes took fades of 10 ms for long ones.
They tried a far higher rate beforehand, and sent it together at the cut, before they had seen a queue. Now the lower target does not apply for 1 s after a quicker path has failed. By then a full radio has queued, which keeps it off.

| missed of 960,000, by seed | 11 (the file's) | 1 | 2 | 3 | mean |
| --- | --- | --- | --- | --- | --- |
| before the fix (99ec7fc5) | 1,415 | 1,337 | 1,522 | 1,667 | 1,485 |
| with it | 2,039 | 1,556 | 1,838 | 1,868 | 1,825 |
| with no added repairs at all | 1,499 | 1,504 | 1,581 | 1,387 | 1,493 |
| the first form of the wait | 1,484 | 1,483 | 1,551 | 1,540 | 1,515 |

Turning off the rules of K1, of S3, or of K2, K3, K7 and O11 did not help. The cost is that long fades have only the usual repairs in that second: the first cases miss 0.093 and 0.082%. `schedule/allocate.rs` has a test of the wait.

That first form (94193143) also left the margin out before a cut. With it, two tests failed on one seed each: see [N17](../limits/N17-false-late.md) and [X1](../fixed/X1-narrow-path-multiplies-packets.md#a-cut-during-the-search).
It was replaced by this narrower form, which misses 0.165% on the file's seed, against 0.154%, and was not played on others. That mends neither of those two bugs: it only does not meet them on those seeds.

**What is left.** From 30 ms on both radios are full, with 2.1 and 1.6 copies. A repeat 30 ms later is lost again half of the time in fades of 40 ms, and one 15 ms later 70% of the time. With room for 60% of the latter,
that leaves 0.25% × 0.5 × 0.82 = 0.10%. This is no proof for every code. For over 60 ms see [U1](../limits/U1-long-fades.md).

In fades of 10 ms the mean stays near 0.055%, so a single stream can still miss over 0.1% in half a minute. A whole repeat would halve that, at a wire ratio of 3.3. But `frontier/relays-add-the-repairs` and `crane/three-streams` limit that case to 3.0 and 3.1. `target_miss` buys it.

**Tests.** `found/k10-*`, which are the first cases, and the one in `path/loss.rs`. Expected to fail: `open/k10-fades-of-40-ms.toml`.

**Tried.** Without the exception for congestion, `congestion/shared-radios` missed 0.214%, over its limit. The estimator's fix alone missed 0.091 and 0.095% in fades of 15 and 20 ms, and `k10-fades-of-15-ms` still failed. Filling both radios missed 0.053 and 0.062%, but the estimate cannot tell 15 ms from 10 ms well enough to do that within the limits above.

More margin was tried too, on `k10-fades-of-15-ms`, which misses 0.093%. The mean length of a fade as a second estimate gave 0.085%, the twelfth power 0.088%, and a margin from fades of 11 ms on 0.083%.
Each costs 3% more bytes and cures nothing, so none was kept.

At 05bc39f0, the first cases of K1 to K7, K10 and K11 all pass (`known/run`, 17 files). The four of K8 and K9 fail. The least margin is 0.097% in `k4-large-urgent-stream`.

## On real processes

P8 was broken in the check at e49cb26a, with 0.24 to 0.30% of the video missed. That was the busy machine, and no regression. These are all the later runs of those cases, as percent missed of the video in each direction.
The last two ran at the same time.

| run | `fades-10ms` | stalls of the checker | `random-bursts` | stalls |
| --- | --- | --- | --- | --- |
| 05bc39f0, in the whole check | 0.072 and 0.043 | none | 0.066 and 0.059 | 29 |
| 05bc39f0, again | 0.64 and 0.49 | 38 | 2.7 and 2.4 | 50 |
| 05bc39f0, beside the next | 0.11 and 0.083 | 19 | 16 and 6.8 | 225 |
| 99ec7fc5 | 0.14 and 0.094 | 15 | 19 and 11 | 221 |

With the last changes of K4 and K5, P10 held in `transfer-heavy` and `transfer-at-cut`, and P11 in `upload-at-cut`, at 0.011% or less (one run each).
With no stall the mean is the simulator's. P8 was broken even then, by one video of eight at 0.13% and one status at 0.115%. That is the system: it is the spread around 0.055% that *What is left* describes.
`slow-alone` missed 0.08 to 0.12% in the second run (51 stalls), and 2.7 to 3.0% against 2.4 to 2.7% in the pair (15 and 14 stalls). With the last change of K1 and 7 stalls it held, at 0.010% or less.
P9 is broken only for the streams with no claim about delays, which is [U3](../limits/U3-long-cut-with-no-claim.md).

At ceaafcab a black-box test cut the fibre for 45 s, with 2,000 messages a second and radios that were out for 5% of the time, in fades of a fixed length. Those of 10, 20, 40 and 100 ms cost 0.023, 0.128, 0.144 and 0.508%, in one run each.
So the 99.9% in fades of 20 ms is shown only in the simulator.

## The attack

Only read, with nothing found: the added repairs stop for an overload and for 30 s after congestion. [K1](K1-slow-stream-misses-in-bursts.md#the-attack) has the rest.

Source files are under `crates/hawser-proto/src/connection/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## A last reading

By reading only, a separate review found no wrong data, lost number, panic or hang in 558bab75. But its wait can last far over 1 s, since a healthy path has `failing_for` zero: a quicker path that is held down, flaps (which its relay can bring about) or is left out for its MTU keeps the repairs for long fades off for that long.

**A fault in the wait.** It also held the repairs back for a quicker path that was healthy but not active, as after a cut has healed, or when it is left out for its MTU. It no longer does. Nobody has attacked that change, and it has no test of its own.
It was found when `frames_keep_their_spacing_through_a_fibre_cut` failed. That test's own weakness is [N17](../limits/N17-false-late.md). Waits of 0.5 and 2 s failed it too, and with no margin at all the two tests above failed.

**A second reading** of that change (55cb4062) found it right, and added its case to `long_fades_get_more_repairs_only_once_a_cut_has_had_time_to_show_a_queue`.
By reading: `failing_for` is also zero at the very instant of a failure, so a plan that is made then has the added repairs, until the next one. That was not measured, and was left.

## One camera with large frames

These are percent missed in the simulator, with the fibre cut, far relays and fades of 10 ms, for six streams of 20 s on one seed. Frames vary by half around their mean. The first two rows are over `largest_burst` (Z34).

| packets and frames a second | as it is | a frame's repairs one packet's time apart, not two | and never early | and a third of the target, with no turn to dense repairs |
| --- | --- | --- | --- | --- |
| 1,400 and 30 | 0.334 | 0.287 | 0.286 | 0.251 |
| 2,000 and 30 | 0.686 | 0.667 | 0.668 | 0.902 |
| 2,000 and 60 | 0.113 | 0.116 | 0.116 | 0.111 |

None reaches 0.1%, so none was kept. With `target_miss = 0.00001`, which fills both radios, the first row missed 0.20% and the last 0.096%. Such a frame takes much of the encoding window to send, so its repeat probably leaves within the same fade.

**With edge relays,** the hop repairs of a large frame now begin early enough for all to leave. In fades of 20 ms, one camera of 900 packets and 30 frames a second missed 0.116%, and now about 0.06%. One of 2,000 and 60 missed 0.101%, and now about 0.07%.
Those are eight streams of 30 s on one seed. `the_last_repairs_of_a_large_frame_all_leave_in_time` is the test. Relays do not do that: it cost two scenarios with short queues more misses.

**Also tried:** copies and sparse repairs in place of dense ones, where only the slower radio overflows. With 1,400 packets and 30 frames and far relays, fades of 10 ms then cost 0.14 to 0.20% in place of 0.31%, and those of 20 ms 0.4% in place of 0.67%.
But bursts of 20 packets cost 0.03 to 0.06% in place of 0.012%, and one form 0.22% with edge relays. None reaches 0.1%, so none was kept. Expected to fail: `open/k10-one-camera-with-large-frames.toml`.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Video takes half of the radios' rate, and fades last 20 to 60 ms | It misses 0.1 to 0.15%, and one stream on real processes 0.96%. A quicker path that flaps keeps the added repairs off | Give each radio room for two whole copies |
