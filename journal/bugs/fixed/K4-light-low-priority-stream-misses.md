# K4. A light stream of low priority misses up to 2.3% after a cut

Status: fixed

**How it shows.** A stream of low priority and 0.6 Mbit/s misses 0.18%, and one of 1 Mbit/s 2.3%. Beside 20 Mbit/s of high priority in fades, light streams miss 0.23 and 0.31%.

**Cause.** A light stream was taken for an upload if it was over 5% of the *traffic*, however little of the path that is. The repairs of a higher priority could take all of both paths. And it waited behind each of that stream's frames.

**Fix.** A light stream does not wait for a heavy one (`stream/sharing.rs`, `stream/fair_queue.rs`). Light streams together have up to a tenth of each path, if the streams before them still have room for their copies.
The heavy stream's repairs leave that room, and the light packets overtake it. A leaky bucket holds them to the tenth, so a burst or an upload that starts takes no more. Under a tenth of the path is no longer lower effort.

**Tests.** `found/k4-*`, `reported/light-stream-behind-frames.toml`, and for the limit `reported/light-stream-with-large-messages.toml`.

**The first case** (`run k4`) misses 0.003% and 0.028% in two files, against 0.15% and 2.3%. In 200 random mixes, 54 light streams of low priority fit. They miss about 0.01% on average, against 0.5%.

**Beside a large stream.** With 20 Mbit/s of high priority in fades, the light streams still missed 0.15% and 0.11%, against 0.23% and 0.31%. They had room, but planned too few repairs, as the large stream did (0.11%): see K1 and K10.
With the fixes of K1 and K3, `found/k4-large-urgent-stream.toml` passes, also on seeds 1 to 12. The light streams miss at most 0.07% there. The large one has little margin: it misses up to 0.1% (see K10).
Since the attack, their symbols are also repeated in the room that is kept for them (`schedule/after_cut.rs`). Without the fix of K3, they missed at most 0.018% on three seeds.

**Cost.** A heavy stream gives up repairs for that tenth of a path. Beside frames of a higher priority that hold every path for longer than it can wait, a light stream misses as before. A stream of lower priority that is not light still gets only what the higher ones and their redundancy leave.

**Tried.** Only keeping room in the plan, with no overtaking, mended the two files. In the mixes it left 1 to 10% missed behind large frames.

## The attack

A separate review covered the fix, and played streams whose frames only just fit. **It broke strict priority.** On one clean path, four light streams of low priority cost video of high priority 0.40%, and of normal priority 0.28%. Before the fix they cost nothing.
Now no lower priority passes a packet of high priority. Nor does it pass a source of normal priority, unless that has a long deadline and twice its own. Tests: `reported/light-streams-beside-*`.
A first form stopped the overtaking only when the frame had no time left. That changed nothing.

A high priority still gives up repairs for the light streams. In `k4-large-urgent-stream`, before the fix of K1, it missed 0.108% with that rule and 0.107% without, and the light streams 0.12% against 1.6 and 3.2%. So the rule stays.

An upload also kept a higher priority's repairs from leaving. On a tight path those wait until the path is nearly idle, and the upload's sources never let it be. Now the lower priority waits too, unless it is very light.
It gets less while the paths are that full, and may get nothing. Test: `reported/upload-beside-a-tight-transfer.toml`.

The moved files are unchanged. Real processes were not tried.

## On overfull paths

The fix made a stream of 0.15 Mbit/s lose 93%, where it had lost 4% (`found/k4-light-stream-on-overfull-paths.toml`). It had lived in the gaps that the higher streams left while their repairs waited, which cost the video 0.7%.
Now they leave none, and no room was kept for it, since they had no room for their copies.

- Light streams keep a fortieth of a path from an *overfull* stream: one whose allocation has no room for what it offers, and for two repairs for each loss. They go just before that stream, so one that fits pays nothing. A high priority never pays.
- A stream's rate left out what was shed, so a starving upload counted as light, and took the light streams' room from the higher priorities. The sharing now uses the rate that is offered.

The file misses 2 to 4% on five seeds. Its video misses 0.03%, as before, and its overfull stream 5.5 to 7.3%, against 5.9%. Tests: that file, `reported/starving-upload-is-not-light.toml`,
`reported/light-streams-beside-an-overfull-high-priority.toml`, which guards a limit and passed before too, and the one in `schedule/estimate.rs`. [K5](../open/K5-transfer-costs-video.md#the-second-copy) has the random mixes.

**Cost.** An upload that the higher priorities leave nothing now gets nothing, where it got up to a tenth of a path by that mistake. Light streams beyond the fortieth get only what strict priority leaves them.
So do those beside a stream that loses only in its bursts, or only just does not fit: in two of 400 mixes they lose about half.

**Tried.** A fortieth out of the higher streams' repairs alone left 60% missed, since an overfull stream always has a source waiting. With one repair for each loss, a stream that lost 6% seemed to fit half of the time, which left 39%.

**Priority cannot be wholly strict again.** The old sentence gave a lower priority only what the higher ones leave "after their redundancy". In `found/k4-repairs-leave-no-room.toml` that is nothing, and the 99.9% asks for a stream of 1 Mbit/s.
The two promises contradict each other there, and the brief's wins. What still holds is that an upload takes nothing from a higher priority.

## A last reading

By a separate review, which ran nothing.

The rules for light streams and their repeats show no fault. They change only the order and the number of packets, and a stream that waits for an idle path has a wake-up in the future.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.

## The attack on the share of overfull paths

A separate review played 150 fresh mixes of streams, with one path cut. No light stream of high priority missed a message, and video of high priority missed as much as at 05bc39f0.
Video of normal priority missed 0.010% where all streams fit (0.008% before), 0.060% where it alone fits (the same), and 1.39% where it does not fit (1.37%). Nothing was changed.
