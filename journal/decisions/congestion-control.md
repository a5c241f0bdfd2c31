# A delay-based controller with two limits and a window

**The problem.** 0.1 sent at the configured rate, whatever the link carried. On a link that carried less, a queue grew until every
packet was late. The sender answered with more repairs, which made the queue longer. `congestion/overstated` and `congestion/halved`
missed more than plain copies did.

**What cannot be the signal.** Radios lose 5% of their packets with no congestion, so loss says nothing. Reports may be cut in
one direction while the data flows, so a missing report says nothing either. What remains is a standing queue, and reports now carry
a few arrival times to show it.

## What was tried
Figures are the percentage of messages missed in the simulator, with 12 streams for 25 s and one seed. So they show only large differences.

| design | `halved` | `overstated` | `alone-campus` | `cut-5g-n8` | `pair-campus-starlink` |
| --- | --- | --- | --- | --- | --- |
| plain copies | 4.8 | 0.24 | | | |
| one rate, cut to the recent delivery rate when the queue grows | 3.17 | 0.132 | 16.9 | 2.07 | 1.55 |
| two limits: a long filter for all data, a short one for repairs | 1.94 | 0.088 | 9.2 | 0.087 | 0.29 |
| the same with the changes below, at af7f84b | 1.6 | 0.084 | 6.3 | 0.085 | 0.19 |

One rate failed because radios stall. A stall of 50 ms looks like a link with no capacity, and the rate then stayed low for long after it. With
two limits, a stall stops the repairs at once, and leaves the rate for sources alone. The design with one rate was never committed.

| change | effect |
| --- | --- |
| A path that stalls gets a whole copy, and sends what it can of it | `pair-campus-starlink` 0.475 to 0.306 |
| It gets repairs only for what it loses | `alone-campus` 8.3 to 6.65 |
| A congestion window that follows the delivery rate | `pair-tmobile-starlink` 0.62 to 0.44 |
| Drain only a queue above 45% of the slack | `beside-tcp` 0.57 to 0.15 |
| Do not drain at all | rejected: `overload` 45 to 60, `tight` 1.7 to 3.5 |
| Tests for a growing or an overflowing queue, beside the standing queue | removed: no gain |

## What we got wrong
- **Not every queue is ours.** A TCP flow's queue does not drain when we send less. The first design fell to its least rate beside one.
  Now a queue that survives draining becomes part of the base delay. That rule also covers a longer route and a jump of a clock.
- **That rule then made its own bug.** It gave every queue 650 ms to drain. A queue of half a second needs longer, so it was taken for a longer route.
  When it drained after all, that looked like a shorter route, and the controller started again at the full rate. With 4 Mbit/s on a path
  configured at 40, 1% was on time, where 15% is now. The time now grows with the deepest queue. Using the present depth was not enough: it
  shrinks just before the queue is gone.

## What is left
- Slow start, ECN and paths with no configured rate [came later](worse-than-copies.md#a-rate-that-nobody-knows).
- The repair limit has since been [replaced](worse-than-copies.md).
