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

# The second round

## Removing rules, and what had to come back
81de10a removed about 15 rules, and the wire ratio of `port-days.py` fell from 3.16 to 3.00. Most of those bytes were whole copies on all paths for a new connection's first seconds.
A review then found two regressions that our own files did not show.

- **A radio with little room was found out only after the cut:** 2.0% missed, where copies miss 0.26%. The rate for a cut is proven beforehand again, now to a quarter above the need: 0.12%.
  Resending less of the live window gave 0.42%, and doubled the misses of `port-days.py`.
- **A cut overloaded the receiver.** The slower paths carried only dense repairs, so a cut had it decode every symbol of all its streams at once. The table is for 16 cranes on one slow thread.

| the second path carries | missed around a cut at 6 s | wire ratio, `everyday` |
| --- | --- | --- |
| dense repairs | 8.2% (a8cb20f: 18%) | 2.82 |
| a whole copy ("Give the second path a whole copy always") | 0.03% | 3.03, over the file's limit |
| **its proportional share, as plain copies** | 0.01% | about the same as with dense repairs |

**A wrong guess of ours reached main.** We gave a late report more time after another late one, to spare a busy peer. That hid cuts of 17 to 85 ms that repeat, which then cost up to 0.045% where 0.1.0 loses nothing. It is gone.
Noticing them, and keeping the rate for a cut while the fibre may flap, took `port-days.py` from 0.0015% at 2.98 to 0.0006% at 3.05. We chose the fewer misses.

## Against copies
At b695ab2, 16 of 400 networks were worse. We switched off one rule at a time on those, and checked on 84 others. The figure is the geometric mean of the misses over those of copies, on all 100.

| change | before: 0.825 | kept |
| --- | --- | --- |
| On a path with under 1.5 times the stream's rate, or whose bursts overflow, repairs leave only when it is nearly idle | 0.796 | yes |
| The relay adds nothing on a congested path | 0.804 | yes |
| Longer queues for sources; or for any clean path | 0.836; 0.824 | no |
| Pacing a quarter above the capacity | 0.849 | no |
| Slow start on every path; on none | 0.923; 0.799 | no. Without it, loss reports are late |

Among those 16, the other causes were slow start on a lone path, and a pacing rate that follows a queue which TCP or a radio's swing had caused. Both remain.

## Jitter and slow hosts
`slow-catch-up` missed as much with no controller, so the cause was elsewhere: the delay estimate followed each spell just after it had ended, and shortened the encoding window.
A path that is not congested now uses the mean of half a second. A median failed `busy-host`, and an upper quartile `jitter-spells`. A step must also grow by 3 ms, not 1, to count as a queue.
That is a trade: in one comparison `jitter-spells` went from 0.026 to 0.019% and `shared-radios` from 0.19 to 0.24. These choices were made on the files' own seeds and one or two others, so expect less on new ones.

## Twelve cranes in one cell
The highest delivery rate over the lowest, in seconds 30 to 40, with starts 0 or 1.5 s apart. A throwaway patch measured it; no test guards it.

| file | 5G, a queue for each | microwave, one queue |
| --- | --- | --- |
| `shared-radios` | 1.06, 1.08 | 1.26, 1.29 |
| `tight-radios` | 1.06, 1.07 | 1.12, 1.23 |
| `overload` | 1.02, 1.03 | 2.2, 2.0 |
| `video-fits-tight-radios` | 1.6, 1.6 | 2.4, 2.7 |

Additive growth of either limit, taking every queue for congestion, and a longer mean for the capacity all left the last two rows above 2. The repair limit's additive growth was kept.
The longer mean took `overload` from 36 to 29% missed, but failed `beside-tcp`.

## Why copies missed more
The circuit breaker of 0.1.0 also slowed `copies`, which now keeps to the configured rate. At 8f4acea, copies miss 6.09% on `pair-tmobile-campus`, and 7.77% with the breaker switched off. Now they miss 7.96%.

## Kernel queues
`scripts/measure-beside-tcp` sends 13 Mbit/s over `tbf` links of 30 and 20 Mbit/s, with no added delay. `iperf3` shares the first, with BBR; CUBIC was not tried. One run of 15 s each: missed, and TCP's Mbit/s.

| shared queue | default | copies |
| --- | --- | --- |
| 20 ms | 0%, 12.7 | 0%, 14.8 |
| 200 ms | 0.06%, 14.8 | 0%, 14.7 |
| 20 ms, and no second link | 0.53%, 13.8 | 0.90%, 14.8 |
