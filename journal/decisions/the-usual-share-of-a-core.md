# The line goes by the share of a core that a thread usually gets

**The problem.** On borrowed machines, 1,024 cranes [missed 0.46% of the messages that no stall had struck](../runs/the-port-at-0.4.md). Something outlasted the stalls.

## What it was

Three runs on nine borrowed machines were sorted by the length of the gap that each clean miss was in.

| cranes on a machine | clean misses, % | in gaps of over 150 ms | in gaps of up to 12 ms |
| --- | --- | --- | --- |
| 32 | 0.75 | 58% | 13% |
| 32 | 1.56 | 75% | 9% |
| 16 | 0.011 | 6% | 94% |

The long gaps are pauses, mostly of 300 to 500 ms. The ends' threads ran for 22 to 41% of the time, and waited for a core for up to 41% more. The line left out only stalls of over 16 ms, and took all shorter waits for load.
The short gaps have the length of a radio's fade.

**The first guess was wrong: lowered rates and doubts of the paths.** They do last. After a few stalls, every radio counts as one that stalls and has queued, and the microwave as one whose bursts overflow.
But they cost little. One crane was played in the simulator with both machines stalling, and the links holding their packets meanwhile. Each figure is the clean misses in the cut, in % and on 20 seeds.

| | as it is | with no memory of late packets, no overflow of bursts, and no congestion control |
| --- | --- | --- |
| no stalls | 0.003 | 0.003 |
| 8 stalls a second, of 3 to 30 ms | 0.001 | 0.002 |
| 3 a second, of 3 to 200 ms | 0.005 | 0.002 |
| 0.4 a second, of 20 to 200 ms | 0.001 | 0.003 |
| 3 a second, and 40 waits a second of 4 ms on average, which strike nothing | 0.095 | 0.065; 0.08 with any one of the three |

The first four rows have 3 to 18 misses each, so they are all alike. So a plain stall leaves nothing that matters. What costs is the waiting for a core, which takes the 12 ms that the microwave can spare. Congestion control was left alone.

## The rule

A thread reads its processor time once in each window of the line. Linux leaves a hypervisor's share out of that. It keeps the share that others usually take, over the last second in which it wanted to run.
What they take beyond that is neither work nor room. This replaces the sums of stalls in both measurements, at ends and relays.

- **The memory counts only time in which it wanted to run.** An idle thread learns nothing about its core, and one that starts on a shared core knows that at once.
- **A step forward clears it,** since that spell has not passed.
- **A small shortfall is chance.** Without that margin, a steady quarter of a core had lost time in some measurements, and never a gain. `a_sender_with_a_quarter_of_its_core_keeps_some…` then failed, with 6.5 to 7.2% for its 6.7%.
  With it, its figures are exactly those with nothing left out. That test still passes by luck.

Not built: never to go below the rate that the thread has lately carried. It needs no clock, but a cut raises the cost at the same rate, and its overload would then go unanswered.

**The gain.** On borrowed machines that lost 20% at the median, 1,000 cranes missed 0.059% of their clean messages, and 512 missed 0.028 and 0.058%. But the 1,000 ran on other machines than before, so that is no comparison of the builds.
Both runs of 512 had next to no clean miss in a gap of over 150 ms. The 1,000 had a third of theirs there, with pauses of up to 0.9 s where the spell lasted. **The worst crane still fails in all three,** with 3 to 12%.
Some of those have only 400 to 1,800 clean messages, and one or two fades are then enough.

Five local cores, beside a real-time program that took 5 to 50% in slices and stalls, were too uneven to show a gain. Other work changed their speed from run to run.

| clean misses, %; alarms | before | now |
| --- | --- | --- |
| 32 cranes, with a first form of the rule | 1.05; 9 and 0.98; 12 | 0.81; 0 and 1.25; 6 |
| 20 cranes | 0.064 and 0.041 | 0.22 and 0.077 |
| both builds at once, with 14 cranes each | 0.31 and 2.2 | 0.22 and 1.6 |

No line moved in the runs with 20 cranes, so their difference is not the rule's. These runs had no longer bursts.

**The cost.** When other programs come to stay, the first step is later and milder. With a quarter of a core left, a receiver's input had waited for 280 ms by then, against 90. It began to resume after 1.6 s, against 1.3.

## Bursts that cover a wait for the core

A path sent 2 to 4 ms of its rate whenever its thread ran, so the link stood idle in a longer wait. If others usually take a fifth of the core, a burst now lasts for the last window's longest wait, up to 8 ms.
A link whose queue may be short keeps its limit. These are the misses of four simulated cranes through a cut, in % and on five seeds.

| the sender waits | before | now |
| --- | --- | --- |
| 3 ms in 7 | 0.006 | 0.002 |
| 5 in 13 | 0.007 | 0.005 |
| 8 in 23 | 0.035 | 0.006 |

**Video beside commands keeps its short bursts.** With long ones, a sender with a quarter of a core kept a stream whole on seven seeds of eight, where it keeps none. But one that was full kept 98.6% of its commands, for 99.8%.

## A deep overload on a shared core

[Some seconds have no whole stream](measured-room.md#the-table-most-bars-are-missed), more often than at 73dcd05f. One receiving thread was given 32 cranes, and three busy loops on its core.
**It resumes too much.** Over 50 ms, a shared core often shows room that is not there. The step doubles or triples what runs, where 73dcd05f added a fifth to a half. In the relapse even the first stream waits for over 50 ms.

| | seconds with a whole stream, of the last six, in two runs |
| --- | --- |
| 73dcd05f | 1; 3 |
| as it is | 1; 0 |
| the last place waits for only 8 ms while streams are paused | 2; 1 |
| a shared core resumes only on the long measurement | 2; 3 |
| that, and to 86% busy | 3; 2 |
| all three ("Keep the trial of slower steps back on a shared core") | 4; 4 |

None keeps a stream whole in every second, and each slower step lengthens the pauses on virtual machines. The runs are few, and the tests in virtual time were not played with all three. So it is left out.
The next thing to try is to measure the room in processor time, against what the thread got while it was behind.
