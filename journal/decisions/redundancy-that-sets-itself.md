# Redundancy that sets itself, and the lean policy

## The problem

The baseline sent 3.5 times the stream after a cut whether the radios lost 1% or 5%, in blips or in fades. Operators of other
transports tune that by hand, and get it wrong. Ours should give a deadline and rates, and at most a target or a budget.

## The options

1. **Steer by the misses.** The receiver reports them, and a controller adds or removes repairs. We did not build it: at 0.01%, in
   clumps of ten, one stream sees a clump a minute. The loop would take an hour to settle, and would learn by moving cranes.
2. **Forecast from the losses before repair**, which come several times a second. This is what is built.

The forecast takes two numbers for each path. One is its loss. The other is how long a burst goes on after a typical lost
datagram, E[L²]/2E[L] in time, from one more counter in the reports. The mean length would not do: bursts of 20 packets and fades of
10 ms have much the same mean, but 3.3 and 10 ms left, and miss twenty times apart.

With no repairs, two paths miss p₁p₂ times a factor for staggering. With a late repeat of everything, they miss p₁p₂ times the chance
that the burst still lasts. In between, the model's misses in fades fall on a straight line in logarithms (slopes of 1.73 and 1.71
over the first half and the whole), so the forecast is a few lines in `sender/forecast.rs`. Two of its constants are fitted, to the model and to
the runs below.

With no target given, it pursues 0.002% up to 0.5 repairs a symbol, which is cheaper than three copies, and 0.06% at any cost. A new
epoch starts from 5% loss in 10 ms fades, worth a thousand datagrams of evidence. Loss is the higher of a 3 s and a 10 s mean.

One configuration, fibre cut, `hawser sim` with 24 streams for 60 s:

| the radios lose | missed | wire ratio |
| --- | --- | --- |
| 5%, independently | under 0.0001% | 2.44 |
| 5% in fades of 2 ms | 0.0020% | 2.67 |
| 5% in bursts of 20 | 0.0026% | 2.83 |
| 5% in fades of 5 ms | 0.020% | 2.82 |
| 5% in fades of 10 ms | 0.052% | 2.94 |
| 5% in fades of 20 ms | 0.086% | 3.52 |
| 5% in fades of 40 ms | **0.149%** | 3.81 |

At first it did not climb in long fades: 0.124% (3.21) at 20 ms and 0.226% (3.05) at 40. Gaps over 256 datagrams counted as cuts and
not as loss, and those hold most of what long fades lose. The line is now 768. The price is that a cut of under a third of a second
raises redundancy for some seconds.

Reordering looked like long bursts, since each datagram that overtook others opened a gap. Gaps are now measured two ticks later: with 6 ms of
jitter, 0.021% (3.12) became 0.006% (2.87).

**A budget** is kept by counting: bytes on the wire, the relays' included, against bytes of messages, with any excess paid back over
two seconds. `--budget 2.6` in 10 ms fades gives 0.094% at 2.606, the first two seconds with all paths up included. At first a silent path's load came on
top, and `flapping-fibre` spent 1.83 of a budget of 1.3. Silent paths now give way once the budget is overdrawn. Paying a debt back also took the second path under one whole
copy, so that a budget of 2.3 missed 0.9%, far more than copies do; it no longer may, and misses 0.18%. Two copies cost 2.23, so a budget of 2.2 is overspent.

**Backing off** needs a standing queue, not loss, since these paths lose anyway. `faults/sick-path` misses nothing.

## Lean

While the quickest path is clean it carries 1.05 and the others only heartbeats. A cut then has to be noticed and made good inside the
deadline: 16 ms for the fibre's round trip, 6 to notice, 27 on 5G, of 58.

- The receiver reports on a *watched* path every 3 ms. A datagram that no report has covered 6 ms after the measured round trip makes
  the path silent, whichever direction was cut. So does a report of three losses at once.
- A path that is now to carry everything starts with the live window, oldest first. It is chosen by age: the sender never learns
  which symbols are missing. The default policy does the same.
- The sender leans only if the round trip that it measures leaves the second path time. If 5G is down, microwave is too slow to take
  over, and carries a copy all along.

| `hawser sim`, own seed | default | lean |
| --- | --- | --- |
| `everyday` | 0 (2.81) | 0 (1.21) |
| `flapping-fibre`: ten cuts | 0.009% (3.18) | 0.012% (2.52) |
| `no-feedback` | 0.003% (3.10) | 0.003% (2.22) |
| `relay-crash` | 0.001% (2.84) | 0.003% (2.19) |

What lean costs is 280 more reports a second on the fibre, and, by reasoning, a burst's worth of messages at about one cut in twenty-five, when
5G happens to be in a burst as it takes over.

The first version missed 4.7% of `flapping-fibre`. Whether a path was watched followed from the plan, and the plan from whether it was
overdue, so each switched the other. Now it follows only from the plan for when all is well.

It also passed in the simulator and never leaned on real processes (2.76 to 2.79 in three runs, at 3951983). Reports came every 4 ms, the round trip with busy
threads' turns in it was some 5 ms longer, and the sender rightly found no time to take over. Reports now come every 3 ms, the takeover may use half
of the guard, and turns stretch later. A host whose threads are over half busy may still not lean.
