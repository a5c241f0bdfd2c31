# Where the whole port's time goes

4,000 cranes and 8 million messages a second, for 60 s. **The messages have 0.378 of their bytes in every figure here,** since the borrowed network carries no more than these 75 Gbit/s.
This answers [question 7](the-port-at-0.4.md#the-questions). [One machine's tables](where-the-time-goes.md) have full messages.

**4,000 cranes fail, before the speed work and after it. 2,000 pass three times in a row.** That work took 3% off the transport's processor time here. No run had a breach.

## Method

`CRANES=20 GROUP=10 scripts/lab-port --stall-ms 3` ran on 202 virtual machines of 8 cores, under `scripts/sample-threads`, and `scripts/port-table` made the tables. The centres send, through rings.
Each of 200 machines has a centre of two threads, its six relays, and 20 cranes of eight other centres. `scripts/lose-at` silences the other two: it stops their processes, and no peer gets an error.
The machines' hosts are oversubscribed, their speeds differ by up to 2 times, and the network's tunnels run on their cores.

- *Before* is bffc3c7e, and *after* is 327a1472. The first run had machines of its own. The other two shared theirs, and *after* ran first. All three have one seed, and no machine was chosen or left out.
- A machine is *at 99.9%* from the first whole second in which its 20 cranes keep that, with no stall excused. It needs nine machines for that, and a crane needs two.
- The limit for delay is the paths': 8 ms on the fibre, 25 on 5G, and 40 to repair a burst. Those for processor time are [the floors](where-the-time-goes.md#one-machine-250-cranes-at-73dcd05f) for full messages in long batches.
- The kernel counts stolen time only for a machine. A thread gets a part in proportion to the time that it ran.

## The whole run

| | the limit | before | before, again | after |
| --- | --- | --- | --- | --- |
| **missed, %** | 0.1 promised; 0.005 in the simulator | **4.08** | **4.00** | **2.93** |
| delay, ms: half; 99% | 8 to 25; 40 | 16.0; 52.9 | 15.3; 52.5 | 15.3; 51.2 |
| a crane's misses, %: half; 90%; the last | 0.1 | 0.37; 11; 75 | 0.46; 12; 75 | 0.37; 8.1; 74 |
| *clean* messages, which no stall struck: their share; missed, % | a third; 0.1 | 43; 0.0066 | 52; 0.0055 | 53; 0.0065 |
| the same at the worst crane, which fails each run | 1% | 12 of 534 | 43 of 118 | 160 of 160 |
| the transport, µs a message | 13.5 | 31.0 | 30.8 | 29.9 |
| its private memory, GiB | | | 10.8 | 10.8 |
| the median machine's time, %: user; kernel; disk; idle | | 13; 29; 0; 44 | 13; 29; 0; 45 | 13; 29; 0; 45 |
| stolen, %: half; 90%; the most | 0 | 13; 37; 64 | 12; 29; 62 | 11; 30; 64 |

The fewer misses after are not shown to be the code's: that is one run, and the run that followed it went from 8.5% in its first phase to 1.2% in its last.
The 3% of processor time probably are, since the lab's own threads took the same in all three runs.

## Each phase

The limit is 0 s in every phase, except for the cranes of a lost centre. They wait for 0.5 s and a handshake.

| phase, from | missed, % | delay, ms: half; 99% | machines at 99.9% after, s: half; 90%; all | machines that never were | the same times for cranes |
| --- | --- | --- | --- | --- | --- |
| **before, the first run** | | | | | |
| the start, 0 s | 4.4 | 15; 53 | 3.3; never; never | 84 | 0; 3.9; never |
| steady, 5 s | 5.7 | 15; 53 | 2; never; never | 50 | 0; 3.7; never |
| the cut, 20 s | 4.7 | 35; 55 | never | 122 | 0; never; never |
| a relay's machine lost in it, 28 s | 3.4 | 35; 55 | 3; never; never | 76 | 0; 4.3; never |
| its 45 cranes, on 9 machines | 0.75 | 33; 53 | 0; 0.2; 0.2 | 0 | 0; 0.2; 1.1 |
| the cut's healing, 35 s | 3.3 | 15; 51 | 0.5; never; never | 38 | 0; 0.9; never |
| a centre's machine lost, 45 s | 2.9 | 15; 51 | 0.6; 14; never | 20 | 0; 0.7; never |
| its 20 cranes, on 8 machines | 1.6 | 15; 47 | 1; 10; 10 | 0 | 1; 1.1; 1.5 |
| **after** | | | | | |
| the start, 0 s | 4.1 | 15; 53 | 1.6; never; never | 70 | 0; 3; never |
| steady, 5 s | 3.4 | 15; 51 | 0.4; never; never | 25 | 0; 1.3; never |
| the cut, 20 s | 2.9 | 33; 55 | 1.7; never; never | 67 | 0; 3; never |
| a relay's machine lost in it, 28 s | 3.0 | 33; 53 | 1.2; never; never | 56 | 0; 2.7; never |
| its 45 cranes, on 10 machines | 0.39 | 33; 49 | 0.3; 5.4; never | 1 | 0; 0.5; 0.9 |
| the cut's healing, 35 s | 2.0 | 15; 47 | 0; never; never | 26 | 0; 0.4; never |
| a centre's machine lost, 45 s | 2.7 | 14; 49 | 0; 9.2; never | 20 | 0; 0.5; never |
| its 20 cranes, on 8 machines | 2.0 | 14; 47 | 2.9; 3.7; 3.7 | 0 | 1; 1; 1.1 |

## Each role

Both runs are those on the same machines. An idle thread sleeps until a datagram, a message or a timer.

| role | the limit, µs | µs a message | a thread's time, %: own code | kernel | waiting for a core | stolen | idle | it runs, %: half; 90%; the fullest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| centres, sending: before | 5.5 | 9.5 | 12 | 6.8 | 11 | 7.2 | 63 | 19; 22; 27 |
| after | | **9.3** | 12 | 6.7 | 10 | 6.7 | 64 | 18; 21; 27 |
| relays: before | 4.6 | 12.1 | 2.8 | 5.3 | 7.9 | 3.0 | 81 | 7.7; 13; 17 |
| after | | **11.8** | 2.6 | 5.2 | 7.4 | 2.8 | 82 | 7.4; 13; 17 |
| cranes, receiving: before | 3.4 | 9.2 | 11 | 7.5 | 9.8 | 7.0 | 65 | 18; 21; 26 |
| after | | **8.9** | 10 | 7.4 | 8.9 | 6.4 | 67 | 17; 20; 28 |
| the lab's links, after | | 21.2 | 3.9 | 13 | 9.0 | 6.3 | 68 | 18; 22; 27 |
| the lab's applications, after | | 10.8 | 1.8 | 2.2 | 3.4 | 1.5 | 91 | 2.7; 8.5; 16 |

Another quarter of the busy time was outside these threads, which includes the network's tunnels.
**The worst row of our own is the relays'.** Two thirds of their time are the kernel's. They make 0.70 sends a message, of 4 datagrams each, where a centre makes 0.21 of 12. The speed work did not change that.

## Why the last were last

**They needed a slower machine.** Steady traffic misses more than any fault's phase does. In each phase, the last machines needed one that lost 53 to 68% of its time, and the others one that lost 27 to 45%.
This sorts each crane's seconds by the worse of its two machines:

| stolen in that second, up to | 2% | 5% | 10% | 20% | 40% | 100% |
| --- | --- | --- | --- | --- | --- | --- |
| before: missed, % | 0.094 | 0.057 | 0.063 | 0.081 | 0.29 | 17 |
| before, again | 0.025 | 0.051 | 0.066 | 0.063 | 0.31 | 21 |
| after | 0.063 | 0.064 | 0.088 | 0.081 | 0.23 | 17 |
| of the messages after, % | 2.7 | 9.5 | 15 | 26 | 29 | 17 |

A machine works for 42% of its time, and the transport is under two fifths of that work. So it is full when about 60% is stolen, and over half of its messages then miss. **That stands in the way,** and a pass needs cores that nobody shares.
It is not uneven work: in the first run, an end's fuller thread had at most 1.2 times the mean of its two.

**The worst crane fails since it has hardly any clean messages.** In the first run four cranes failed. Each had 510 to 1,524 clean messages, of 120,000, and missed 6 to 18.
The worst had its centre on a machine that lost 51%. Its 12 misses are three frames within 9 ms, with the fibre cut, between two stalls. 96% of all clean misses were in the cut.

**The lab has a blind spot, which is not mended.** After, 12 cranes failed. Eleven were on one machine that lost 64%, and whose clock was 66 to 80 ms behind their centres'. All their clean misses were in the first 0.1 s.
A host notes no stall before its own start, and `Stall::strikes` stops at that start before the clocks' difference is added. So those messages count as clean whatever the machine did.
That only makes the verdict stricter, and the twelfth crane fails without it: 22 of 1,045. We left the verdict as it is.

**The losses that were reported late** follow the stalls too: 1.6 and 1.9 million before, and 1.0 million after. A loss has 160 ms from its send.
In the first run, each of the 157 machines that had such a report needed a machine or a link that stood still for at least 151 ms. A receiver cannot name a message of which it has heard nothing.
The records have only each machine's count, so this is not shown for each message. Another 725,737 messages of that run came in time and were then named `late`, and count as missed. All but 2,389 were on machines that needed one that lost over 25%.

## The largest port that passes three times in a row

These are all the smaller runs, in order, of 327a1472, with every fault and fresh seeds. Each size kept its machines for its three runs. They were chosen beforehand, as those that had lost least in the earlier runs.
The 400 played beside the 2,000, on some of the rest. Nothing between 2,000 and 3,000 was tried. A pass is [the verdict on clean messages](../decisions/a-verdict-for-each-message.md): **no run kept 99.9% of all its messages.**

| cranes | machines | most stolen, % | **missed, %** | clean, % | missed of those, % | by the worst crane | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 152 | 58 | 1.4 | 65 | 0.0053 | 0.37% | passes |
| | | 64 | 1.9 | 61 | 0.0049 | 13 of 346 | fails |
| | | 58 | 1.5 | 59 | 0.0052 | 11 of 39 | fails |
| **2,000** | 102 | 47 | 1.8 | 55 | 0.0050 | 0.31% | **passes** |
| | | 46 | 1.2 | 60 | 0.0070 | 0.51% | **passes** |
| | | 36 | 0.46 | 70 | 0.0056 | 0.19% | **passes** |
| 400 | 22 | 24 | 0.22 | 65 | 0.0056 | 0.18% | passes |
| | | 27 | 1.4 | 62 | 0.0055 | 0.070% | passes |
| | | 22 | 0.42 | 68 | 0.0048 | 0.062% | passes |

Neither failure comes from the blind spot alone. No smaller port ran before the speed work, so these passes are not shown to be its gain.

**Our mistake.** Such a run on the first machines never began, since copying a file to them took 44 s and its start had passed. That wasted 46 of the 661 core-hours.
