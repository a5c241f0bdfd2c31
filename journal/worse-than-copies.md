# Repairs must never make sources late

**The problem.** `hawser sim --against-copies` plays random networks under the default policy and under plain copies. At e54722b the default was
worse on 28 of 500, once by a factor of 38. Figures here are the percentage of messages missed in the simulator.

## Finding the cause
We took the 56 worst of 600 networks, and switched off one thing at a time. Four of them:

| network | copies | default | no controller | copies with the controller | default with no repairs |
| --- | --- | --- | --- | --- | --- |
| 425 | 0.26 | 12.2 | 93 | 0.24 | 0.24 |
| 212 | 0.34 | 2.7 | 3.0 | 0.34 | 0.34 |
| 497 | 0.18 | 9.3 | 94 | 0.95 | 0.95 |
| 77 | 0.03 | 0.29 | 0.27 | 0.03 | 0.72 |

Our first guess was that the controller held back too many sources. It did not: copies with the controller were nearly always as good as copies.
Raising its queue thresholds made things worse. The repairs were the cause. They jumped to a rate that had never been tried when a path was cut, and
after each congestion they ran back into the same limit within a second or two. Each overshoot cost more than the repairs had saved.

## What was tried
Each step includes the ones above it. The count is of 116 networks, the 56 worst and 60 others, on two seeds. It is a noisier test than the real one.

| step | worse than copies | by a factor of five |
| --- | --- | --- |
| before | 58 | 24 |
| Repairs go at most a fifth beyond a rate that the path has carried | 49 | 17 |
| Repairs wait while a burst is in the modelled queue | 40 | 12 |
| Repairs give way to a queue of 4 ms | 37 | 11 |
| The repair limit regrows by about 4% a second, and whole copies go on all paths if one is congested | 26 | 5 |

What is built is `path/repair_limit.rs`, with these changes from that list:

- **Slow regrowth fails two fault tests**, in which a path must have its repairs back a second after it heals. So the first attempt is quick, in
  proportion to the path's loss, and only after a relapse is it slow. Quick regrowth every time took `shared-radios` from 0.11 to 0.22.
  A slower first attempt failed `repair-limit-below-the-sources`.
- **The short threshold is only for paths that lose under 1%.** On a lossy radio the repairs are worth more, and a false alarm costs more.
- **The rate for a cut is proven beforehand.** Otherwise the repairs would ramp up only after the cut. It costs about half a second of extra repairs.
- **A shallow queue drops packets before it can stand.** Four intervals in a row with a queue and more loss than usual count as congestion.
  A test for one lossy interval with a high peak delay took `busy-host` from 0.008 to 0.168.
- **Repairs wait for a burst only on a path that has been congested.** On every path, that raised `after-a-spike` from 0.008 to 0.013.

## Radios that stall
- **The steady path stands alone** when every other path is down or may stall. It fills its spare rate with late plain repeats: first of what no
  other path has sent, and then the shortest. It must lose at least 1%. Below that the repeats did more harm than good (network 513).
- **A clean path with room may queue to 70% of its slack** before its sources are slowed.
- **A path with more sources than room sends the newest first.** `overload` went from 45 to 35. We first did that on every congested or stalling path, with
  its sources and copies in one queue. That was up to six times worse than copies on networks with large frames, because every path then sent the same
  part of a frame, and the older frame was late.

| file | e54722b | now | copies |
| --- | --- | --- | --- |
| `cut-lte-tmobile-up` | 0.53 | 0.43 | 1.37 |
| `cut-lte-verizon-down` | 0.59 | 0.49 | 1.47 |
| `cut-hspa-campus` | 0.19 | 0.16 | 0.43 |

## An urgent stream beside video that does not fit
In `stop-before-video` the status stream missed 1.15. It now misses about 0.06. It took five changes: a thin urgent stream passes the
congestion window; beside a higher priority the queue may use only 40% of the slack, and the window allows none; a step in delay is not excused on a path
that is known to be full; the capacity grows half as fast; and it does not grow at all while it is unused and congestion keeps coming back.

That last rule held the capacity for 10 s after any congestion at first. `video-fits-overload` then passed, at 0.19 against its limit of 0.2, but 2 of 3,000 runs of the
swarm no longer recovered from a short fault. Holding it for half as long as the congestion had lasted kept streams down after a receiver's slow spell of 2 s.
It is now held only once congestion has come and gone for over 3 s. That file now passes because the target rate follows what a congested path has carried.

## A rate that nobody knows
- **With no `rate`** a path has only a ceiling. That needed no new rule: sources are few enough, and repairs already climb from a proven rate.
- **The first queue.** A link with a tenth of its `rate` got a queue of over 300 ms before the first report came, and loss reports waited in it. A lone
  path now has slow start. With it on every path that had no active neighbour, streams stayed down after a slow spell of the receiver. Its initial window is what a ninth of its rate drains before reports would be late. With the window as a share of the configured rate
  times the RTT, a half was enough for `late-reports`, and 0.35 for `deep-queue-taken-for-a-route`.
  That window alone cost a slow stream on a long, true path its first messages, so it is now at least a quarter of the rate for one round trip, and repairs stay out of it.
  The cost is on a true link that is alone: a first burst above a quarter of its rate may wait for up to a round trip. Swarm seed 5136 missed 13 messages so.
  A train of padded packets before the first message would avoid that, and was not built.
- **ECN.** A mark counts as congestion at once, if there is some delay with it. It withdraws repairs, as a loss beside a queue does, and slows sources only when
  the queue is long. The link model does not mark, so this has only a unit test.

## What it costs
On the days of `port-days.py` the wire ratio rose from 2.94 at e54722b to 3.14, and 0.1.0 has 3.01. On 400 of those days it was 3.04 after [the work on urgency](urgency.md),
and 3.10 with the repair limit. We did not measure each rule alone. Four rules send more: the second path keeps a whole copy until the quickest has shown that it is clean,
and for 2 s after the quickest fails; the rate for a cut is proven at the start; and every path gets a whole copy while one is congested. A day lasts 12 s and always has a fault,
so it weighs these heavily. Over the 60 s of `frontier/everyday` the ratio rose from 2.77 to 2.83.
