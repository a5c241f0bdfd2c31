# K15. A cut can take part of the keyframe that it meets

Status: fixed

**How it shows.** Streams with a deadline of 60 ms send keyframes of their `largest_burst`, and the fibre is cut at the instant of one. Over eight seeds, 21 of the 7,995 messages of the next six seconds miss, where the promise allows 7.
All are numbered losses. [About one cut in fifteen does that](../../decisions/largest-burst.md), whatever the frame's size.

**Cause.** Beside a clean fibre the radios share one copy: 5G has most of it, and the microwave dense repairs. If 5G fades, those are too few to solve anything. The cut is noticed too late to send the frame again.

**Fix.** A frame that brings the live symbols to over twice their mean, and to over 12, is a keyframe. Each path with room then sends all of it, by the code with which a path takes over. That is not done under a `budget` or a `target_miss`, on a metered path, after congestion, or with time to send it again.

**Cost.** Up to one and a quarter more copies of each keyframe. Other frames are protected as before, so a cut can still take a part of one of those.

**Test.** `the_keyframe_that_a_cut_meets_keeps_the_promise_too` was the expected failure. It passes for all 16 sets of eight seeds.
