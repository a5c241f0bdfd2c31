# The largest burst, beside the target rate

**The problem.** A camera sent 4 Mbit/s, with a keyframe of 300 KB every 2 s. Its stream was `ok`, with a target of 21 Mbit/s and `survives_a_cut`. After a cut of the fibre it lost
every keyframe. [The target](target-rate.md) judged only the mean rate, but a burst must leave a path before that path's delay has used up the deadline.

## The rule

Each path can send its rate times its slack. The target's own rule, applied to those amounts, gives the largest burst. A leaky bucket of that depth counts the messages that do not fit,
and one of them makes the stream `exposed` for 25 s. That covers usual keyframe intervals, and is under the alert's 30 s, so a single burst calls nobody.

Messages missed in 10 s after a cut of the fibre, in virtual time, over six seeds. The port's paths, with radios that lose 5%:

| deadline | told | keyframes of 0.95 times that | 1.3 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| 60 ms | 46 KB | 0 | 0 | 0 to 18 | 0 to 43 |
| 100 ms | 163 KB | 0 | 0 to 16 | 2 to 62 | 55 to 154 |
| 150 ms | 307 KB | 0 | 0 to 25 | 12 to 94 | 165 to 297 |

## What the first rule got wrong

Here the cut comes just before a keyframe of the size that was told.

| case | missed | change | then |
| --- | --- | --- | --- |
| two priorities with keyframes together, 150 ms | about 1,000 of the lower one's | other streams' recent bursts are subtracted | 0 to 2 for low behind normal |
| the same, if a tenth is kept for any stream | about 50, behind a high priority | nothing is kept behind a high priority | not measured again |
| `lean`, 1 s, 2,390 messages | 2,030, in four seeds of six | half of the slack, since repairs follow only after the cut is noticed | 1,540 of 1,558, in three seeds of twelve |
| the same | | at most the decoder's 512 equations | 0 in twelve seeds, also with 800 |

Under `lean` with a deadline of 60 ms, the one keyframe that the cut meets still lost about half of its 19 messages in two seeds of six. That policy has no time to react there.

**The frame that a cut meets is less safe at 60 ms, whatever its size.** The test first counted it, and failed with 21 missed of 7,995. Over 60 seeds, frames of 5, 19, 28 and 38 messages lost some of them
in 4, 3, 2 and 4 cuts, and no later keyframe lost any. So no smaller limit would help, and the test leaves that one frame out at this deadline. The scheduler was not changed, and [K15](../bugs/fixed/K15-the-keyframe-that-a-cut-meets.md) keeps the first form.

**It is cautious.** Streams are taken to send their bursts together, and the two radios to carry a copy each, although they could share a burst at a greater loss.

**Not built.** To remember the largest burst that was seen, and compare it with the limit: a stream that is over its rate for a while would look like one endless burst.
