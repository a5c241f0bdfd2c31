# K15. A cut can take part of the keyframe that it meets

Status: open

**How it shows.** Streams with a deadline of 60 ms send keyframes of their `largest_burst`, and the fibre is cut at the instant of one. Over eight seeds, 21 of the 7,995 messages of the next six seconds miss, where the promise allows 7.
All are numbered losses. [About one cut in fifteen does that](../../decisions/largest-burst.md), whatever the frame's size.

**Cause.** Not traced. The frame is sent by the plan from before the cut, so probably one radio's fade is enough.

**Test.** `the_keyframe_that_a_cut_meets_keeps_the_promise_too`. It is the first form of the test beside it, which leaves that frame out. It goes on to further sets of eight seeds, so that luck cannot hide the bug.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The fibre is cut just as a keyframe is sent, with a deadline of 60 ms | About one cut in fifteen takes part of that frame, also within `largest_burst` | Use intra refresh or a longer deadline |
