# A target rate for the application

**The problem.** When the radios carry less than the video, no transport can keep the promise: `congestion/overload` missed 45% at e54722b. Only the encoder can send less,
and nothing told it to. The sender did not know what its receiver missed either.

## The rule
The promise needs a whole copy on a path that loses almost nothing, or on each of two paths. The target is the rate at which that holds after the worst cut, divided
by 1.3. Where no rate survives a cut, it is the rate at which that holds now. It is the least of [a short time](#a-shorter-memory), and rises slowly. The review had tried the second-best path's
rate. We added three cases by argument, and tests check the first two:

- A clean path needs no second one. Otherwise a fibre beside one radio would be held to the radio's rate.
- A rate that survives a cut counts only if it is over a tenth of the other. Otherwise a thin backup path would stop the video.
- A lossy path that is alone gets a third of its rate, which leaves room for two repeats.

## What the capacity is
Percent missed, and the share of the full rate that was sent. The limits are 0.2%, and shares of 0.22 and 0.65. A range is over six seeds, the file's own among them.

| | `video-fits-overload` | `video-fits-tight-radios` | `rain-passes`: share 5 to 7 s after the rain |
| --- | --- | --- | --- |
| the controller's capacity, before 72b6548 | 0.43 at 0.24 | 0.30 at 0.62 | |
| the same with the new controller | 1.06 at 0.34 | 0.23 at 0.72 | 1.00 |
| with a headroom of 1.8 | 0.40 at 0.26 | 0.10 at 0.62 | |
| with a headroom of 1.45, and a memory of 4 s | 0.39 at 0.27 | 0.17 at 0.64 | |
| held to the repair limit for 2 s after congestion | 0.49 to 0.64 | | 0.96 |
| for 4 s | 0.22 to 0.40 | | 0.82 |
| for as long as the path counts as congested | 0.13 to 0.30 | 0.08 to 0.11 at 0.69 | 0.52 |
| **and rising by a quarter in a second, not a half** | 0.12 to 0.22 at 0.23 to 0.25 | 0.095 at 0.72 | 0.47 |
| or by 0.15 | 0.14 to 0.25 | | |

**More headroom does not help.** A stream that follows its target leaves the path idle, and the capacity then grows with nothing to test it. The repair limit grows only
as far as repairs have been carried, so the target follows that after congestion.

**This is a trade-off.** A target that recovers within five seconds also overshoots a cell that is still full, and misses three times as much there. We chose fewer misses, since a late
message costs more than a coarse picture. `rain-passes` meets its limit, with a share of 0.92 against 0.9, but its video is not back after five seconds as its description says.

**`video-fits-overload` has no margin.** It passes on its own seed, and on two of the five others that were used for tuning. Many of its misses come in single seconds, probably when
several cranes try a higher rate in the one microwave queue.

## A shorter memory
The target already follows the repair limit, and rises slowly. To take the least of 2 s as well held the encoder at the bottom of each dip. Three seeds each:

| | `video-fits-overload` | `video-fits-tight-radios` |
| --- | --- | --- |
| the least of 2 s | 0.07 at 0.227 | 0.10 at 0.676 |
| the same, with a tenth more than the repair limit | 0.09 at 0.241 | 0.09 at 0.694 |
| **the least of 0.5 s** | 0.10 at 0.248 | 0.09 at 0.706 |

In `adversity/video.rs` the full rate is back after 6.5 s in place of 7.9, and 99.55% of the frames are whole in place of 99.60%.

## An encoder that stays below the link
The GStreamer example first had 94 to 97% of its frames whole, where 99% are asked. There were three causes.

- A frame is a burst, and needs every one of its packets. So the element gives its encoder only a `share` of the target.
- A stream that stays below a slow link makes no queue. The path then stops counting as congested, and the target rose to ten times the link's rate. It is now held to the bottleneck that packet trains show.
- With a buffer of one frame, x264 sent far below its `bitrate`. The example now has two.

These are 100 fresh seeds of `adversity/video.rs`, with two radios of 4 Mbit/s:

| the encoder's share | the bottleneck's limit | frames whole | runs below 99% | video, Mbit/s |
| --- | --- | --- | --- | --- |
| 0.95 | none | 98.8% | 60 | 2.2 |
| 0.95 | 1.3 times the trains' rate | 98.9% | 57 | 2.2 |
| 0.8 | 1.3 times | 99.3% | 21 | 1.8 |
| 0.65 | none | 99.5% | 16 | 1.6 |
| **0.65** | **twice** | 99.7% | 2 | 1.6 |
| 0.65 | 1.3 times | 99.7% | 2 | 1.6 |
| 0.65 | the trains' rate | 99.9% | not counted | 1.6 |

Trains show a rate only within a factor of two. The two tighter limits cost a shared cell up to 6% of its rate for no gain there, and each failed one of the `video-fits-` files. **The price of whole frames is high:** the video gets 40% of one radio's rate, and real x264 uses only a third.

## The other choices
- **The gateway answers the application's own socket.** A `feedback` address in the file would be one more port to plan for each of 4,000 cranes.
- **The log gets few of the events.** An encoder wants each change of 5%, and an operator only those of a quarter.
- **`hawser check` runs the real protocol** in virtual time to find what a file costs. A formula would have gone out of date with each change of the allocation. It takes a quarter of a second.

## What we got wrong
The first version took a path as clean only once that was proven. A lone fibre then started at a third of its rate, and a slow stream's paths were never proven.
