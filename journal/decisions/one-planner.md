# One planner and one controller: what could go, and what could not

**The problem.** Four passes overwrote the allocation, so no rule could be read alone. The planner had 53 named constants and the congestion control 76.
The aim was under half of each, with no scenario worse, and plain copies better on under 0.5% of random networks. **Neither aim was met.**

All figures are from the simulator, on few seeds, since processor time was short. Differences of under a tenth are mostly chance.

## What was kept

- **One pass.** Each path has one kind of protection, the first of five that applies. [The manual](../../docs/scheduling.md) has the list. With the next item, it gave the same misses and bytes as before on 187 of 195 small files.
- **One history.** The controller owns the trains and the limit for low priority, and gives one `Rates`. Five rings of measurements became one.
  One rule went: the repair limit no longer rises to the least rate of half a second. Alone, that changed 2 of the 12 files that reach it, and no misses.

There are now 52 and 78 constants, and the limiters are all still there. The processor time of a tick was not measured.

## The simple designs lost

"Put a switch on each rule of the planner and the congestion controller, for an ablation" (bf17ad6c) has about 60 switches, and notes which files reach each rule.
The factor is the geometric mean of the misses, over the files that changed, on their own seeds.

| switched off | files changed | misses | what shows it |
| --- | --- | --- | --- |
| 27 rules of the planner together | 69 of 96 | 1.14 | `k12-dropping-relay-takes-a-tight-budget` 45 to 694, `k13-losses-7-s-apart` 48 to 176 |
| 18 of the controller together, which leaves a standing queue, a repair limit and a window | 36 of 96 | 2.05 | `jitter-then-burst` 32 to 22,758, `busy-host` 3 to 185, `S7-limit-outlasts-a-dip` 2 to 561 |
| the second plan for a path that drops: it is only suspect | 33 | 0.97 | `S17-budget-after-a-full-queue` no longer recovers |
| the train limit | 7 | 1.41 | `S7-video-overflows-a-short-queue` 451 to 1,760 |
| a flat step, or starting again on a longer route | 11, 14 | 1.04, 1.05 | |
| five thresholds, each merged with its neighbour | 19 | 1.00 | 9% more bytes |
| two capacities for an urgent stream's repeats | 14 | 0.99 | 6% more bytes |

**Leads.** These showed no gain, but were not played on more seeds, the swarm or the tests in Rust, where most of them came from: the lone path's own kind of repeats (1.01), `FORCED_DENSE_REPAIRS` (0.94),
`RECODED_ALLOWANCE` (0.99), `MIN_QUEUED_BYTES` (0.97), `OUT_OF_DATE` (1.00), and the quick end of a passing fault (1.00). The planner's large losses were nearly all under a budget.

## Against copies

On 400 fresh networks copies did better on 11, against 14 before. The worst factor is 3.0, against 3.3. On 100 fresh port days nothing changed: 0.0002% at 3.15.

The rules are in "Plan each path in one pass, give the controller one history, and try twelve rules against copies" (2a67fa53). They were tried on 25 bad networks of another 400. Figures are % missed.

| rule | gains | loses | kept |
| --- | --- | --- | --- |
| A hop with a queue repairs only proven losses | 700135: 2.5 to 0.5, and copies 0.75. Its probes had fed the queue | | yes |
| No staggering behind a path that is more likely late than lossy | 700301: 0.34 to 0.16; 700372: 0.68 to 0.48 | | yes |
| A whole copy on a clean path whose bursts overflow | 700228: 4.2 to 3.8 | with no room for a copy too, 700009: 0.015 to 0.33 | only with room |
| On a path that loses under 1%, repairs only for ten times its loss | 700174: 0.14 to 0.02; 700338: 0.08 to 0.02 | 700011: 0.006 to 0.05 | no |
| No repairs on a path that is late more often than it loses | 700137: 8.4 to 7.6 | it would take a transfer's repairs; not measured | no |
| The pacer always holds repairs to their limit | 700304: 16 to 10 | 700318: 1.2 to 1.9 | no |
| Repairs only on an idle path; or 80 kbit/s kept for control packets | | a tenth more on average, or worse | no |

**Wrong guesses.** That one rule, "plain copies when strained", would do: the bad networks have many causes, and each rule mends two or three of 25.
That copies still win in K8: since they slow down for a queue too, they miss 1.1% there, and the default 0.5%.

**A cause that is left.** After a pause, a stream's mean rate is too low for 250 ms, so its ratios overshoot the repair limit (700318, 700297).

## A policer

A token bucket drops the end of a burst and adds no delay. The first report comes four frames too late, so only a start with short bursts helps. A path with others
beside it does not pay for that in sends. Messages missed in the first 6 s, of 35,500:

| bucket, in bytes | before | bursts grow from 0.5 ms |
| --- | --- | --- |
| 16,000 | 120 | 20 |
| 8,000 | 729 | 4 |
| 3,000 | 20,727 | 20,081 |

A radio's own bursts of loss sometimes halve its burst for good. To count a clean burst twice as much against that broke `found/log-counts-as-an-upload`, and was not kept.
