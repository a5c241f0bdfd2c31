# S7. A queue of 3 ms is never seen if the configured rate is too high

Status: fixed in part

**How it shows.** Messages of 64 KB go over a link of 85 Mbit/s, with no rate given and no fault. Nothing is delivered for 3.7 s. Video on a link of 15 Mbit/s that is configured at 100 misses 2.7% with a queue of 3 ms, 0.6% with 5 ms and 0.05% with 10 ms.

**Cause.** An overflow counts only with a queue of over 3 ms in four intervals in a row (`connection/path/congestion.rs`).

**A second cause.** With no `rate`, a message leaves in one burst. The receiver samples one packet in 4 ms, which is the burst's first. So the reports showed a queue of only 0.2 ms.

**Fix.** `connection/path/burst_limit.rs`. If four of twelve intervals lose over a quarter, and packet trains arrive at under a quarter of the configured rate, the path is paced at the rate of the trains. The limit rises only with what the link is seen to carry.

**Tests.** `found/S7-*`, and the file's unit test. Over 30 s on three seeds, 99.5% are on time, against 2.5 to 90%. The longest gap is 0.31 s, against 1.7 to 27 s.

**Limits.** The first three messages are still lost. A rate that is under four times too high, or a loss of under a quarter, sets no limit. Video on such a link still misses: see the attack.

**Cost.** A false limit spreads bursts until a faster train arrives. It is at least 1.5 times what the path delivers.

**Tried.** Lowering the capacity itself passed the file. But the capacity grew again after 10 s, and 30 s were worse than before. Without a least delivery rate, a path with a small MTU got a false limit: `mtu::a_narrow_path_that_was_left_out_is_used_as_soon_as_it_is_needed` failed. The swarm still always tells the good path's true rate.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

**Video is not mended.** A separate review played one camera on a link of 15 Mbit/s with a queue of 3 ms, configured at 100. At 600 packets a second, three seeds miss 4.8 to 10.5%, and 23 to 25% with the limit turned off.
At 1,000 they miss 52% either way. With the true rate, one seed misses nothing at either. The limit is set and lifted again, or is never set: it must be above 1.5 times the delivery and under a quarter of the configured rate, and here that leaves little room.
A second fix failed: see below. Expected to fail: `open/S7-video-overflows-a-short-queue.toml`.

**False limits are common with no `rate`, but did not break the 99.9%.** 89 short scenarios were played with the limit on and off, each with a cut of the fibre. The radios lost 5% in bursts or 10% in fades, with up to 8 ms of jitter. In most, both also dropped 35 to 40% for 0.5 s before the cut.
With no `rate`, nearly every scenario set a limit. With true rates few did, and all of those were lifted again. No scenario that kept 99.9% without the limit fell below it with the limit.
The clearest cost is for a steady stream with no `rate` after such drops: 0.014% missed, against 0.004%. Large keyframes with no `rate` miss 0.8 to 1.6%, against over 5%. So the fix stays.

**Not tried.** Real processes, recorded radios, and a stream that grows much larger after a limit was set.

## A second fix, which was not kept

If the trains of six of twelve intervals agreed, four lost over a tenth, and the trains were under half of the configured rate, the path was paced at their mean rate, with no bursts.
The open file passed, and of 60 variations 7 failed in place of 26.

An attack showed that **the limit outlasts the fault, for good.** A paced path has only short trains, and on a healed link those show about 0.4 of the configured rate. Of 60 links that were slow for 2 s, 4 then went on missing up to 17%. Without the fix none does. `found/S7-short-queue-heals.toml` is the worst of them.

A second try ended the limit at a quarter of the configured rate, or once the path filled it with no loss. All 60 healed, but 22 of the variations failed again, and so did the open file.

## The third fix

`connection/path/short_queue.rs`. If three of twelve intervals lose over a tenth, and most waits agree on one rate of under 45% of the configured one, the path is paced at that rate with no bursts. A queue that is always full gives the delivery rate instead.
The limit grows while it is in use, and falls back on loss. It ends if the loss goes on, if a deep queue shows, or after 10 s with no use.

| runs that fail, and the mean share missed | 05bc39f0 | with the fix |
| --- | --- | --- |
| 60 variations of the open file | 26, 7.9% | 20, 3.8% |
| 60 links that heal | none | none |
| 60 links that heal in part | 13, 2.4% | 13, 2.0% |
| 12 seeds of the swarm's scenario 294 | 6, 21% | 4, 3.2% |

**Tests.** `found/S7-*`, and the file's unit tests. Two of those files are stalls of 0.9 and 3.3 s that the swarm found.

**Cost.** Not every run gains. The open video misses 6.6% in place of 4.8%, and two links that heal in part passed before and now fail. 100 cuts with lossy, jittery radios missed 0.016% in place of 0.013%, so a few false limits are left.

**Tried.** Each looser rule gained more, and took jitter for a queue. With the fastest train of each interval, 200 port days missed four times as much.
With no more proof for light traffic, `a_narrow_path_that_was_left_out…` failed. With only slow growth, seed 1420001861 stalled after its link had healed.

**Left,** and expected to fail: `open/S7-*`. The first long messages are lost before any rate is known.

**Lead.** The receiver samples the largest packets, so on a busy link the base delay creeps up by the time of one such packet. Trains then seem up to three times too fast, which hides the true ones and ends limits.
A base delay from short packets would mend that. A train whose middle was dropped overstates the rate too.

## The attack on the third fix

A separate review found that **the limit outlasted its fault** in two ways. Both are mended.

- **A radio that dips.** A dip of 0.12 s on a radio with a queue of 10 ms set a limit of 7 Mbit/s. The radio's usual losses and jitter then kept it from growing for seconds.
  Now a link that has carried over 1.5 times the measured rate gets no limit. Test: `found/S7-limit-outlasts-a-dip.toml`.
- **A limit that is not filled** never grew. Now it grows after twelve intervals in a row with no wait and with faster trains. Test: `found/S7-limit-that-is-not-filled-seed-1430001917.toml`.

| missed | 05bc39f0 | the third fix | with the first rule |
| --- | --- | --- | --- |
| the first test, on five seeds | 0 to 0.4% | 8 to 18% | 0 to 0.13% |
| 120 cuts of the port's fibre, with a path that dips to 1 to 15 Mbit/s about once a second | 0.51% | 0.91% | 0.54% |
| 60 variations of the open file | 7.9% | 3.8% | 3.8% |

The rest of the second row comes from [S8's limit on the queue](S8-late-reports-on-a-slow-last-path.md).

**Cost.** A link that falls for good, and has a short queue, is left to the controller and the burst limit, as at 05bc39f0. 50 such days at the port miss 0.45% in place of 0.44%.

**Left.** A link with jitter that was slow from the session's start can keep its limit until its own losses end it. 50 such days at the port missed 29 messages, against 24 with no limit.

**Tried.** To end each limit after 0.5 to 2 s, and later each time, broke `found/S15-upload-with-no-rate-on-a-short-queue.toml`. So did growth after a single interval with no wait. To end a limit for fast trains alone left the second row at 0.76%.

## A last reading

Another review covered both mends, and found no fault. With the fibre cut and a dip on each radio, eight seeds miss 76 messages, as at 05bc39f0. Before the mends they missed 1,613.
`best_rate` is never forgotten, so a path whose link falls for good gets no limit for as long as that path lives. Three such links missed within 1.4% of 05bc39f0, or one message more. That is the cost named above.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A link has a queue of under 10 ms, and no true `rate` | The first long messages are lost, and video can miss up to 18% | Set the true `rate` |
