# Where the whole port's time goes

4,000 cranes and 8 million messages a second, for 60 s. **The messages have 0.378 of their bytes in every figure here,** since the borrowed network carries no more than these 75 Gbit/s.
This answers [question 7](the-port-at-0.4.md#the-questions). [One machine's tables](where-the-time-goes.md) have full messages.

## Method

`CRANES=20 GROUP=10 scripts/lab-port --stall-ms 3` ran on 202 virtual machines of 8 cores, under `scripts/sample-threads`, and `scripts/port-table` made the tables. No machine was chosen or left out. The centres send, through rings.
Each of 200 machines has a centre of two threads, its six relays, and 20 cranes of eight other centres. `scripts/lose-at` silences the other two: it stops their processes, and no peer gets an error.
The machines' hosts are oversubscribed, their speeds differ by up to 2 times, and the network's tunnels run on their cores.

- A machine is *at 99.9%* from the first whole second in which its 20 cranes keep that, with no stall excused. It needs nine machines for that, and a crane needs two.
- The limit for delay is the paths': 8 ms on the fibre, 25 on 5G, and 40 to repair a burst. Those for processor time are [the floors](where-the-time-goes.md#one-machine-250-cranes-at-73dcd05f) for full messages in long batches.
- The kernel counts stolen time only for a machine. A thread gets a part in proportion to the time that it ran.

## Before the speed work: bffc3c7e

| | the limit | measured |
| --- | --- | --- |
| **missed, %** | 0.1 promised; 0.005 in the simulator | **4.08**, and no breach |
| delay, ms: half; 99% | 8 to 25; 40 | 16.0; 52.9 |
| a crane's misses, %: half; 90%; the last | 0.1 | 0.37; 11; 75 |
| of the messages that no stall struck: their share; missed, % | a third; 0.1 | 43; 0.0066 |
| the same at the worst crane, % | 1 | **2.2, so it fails** |
| the median machine's time, %: user; kernel; disk; stolen; idle | | 13; 29; 0; 13; 44 |
| stolen, %: half; 90%; the most | 0 | 13; 37; 64 |

| phase, from | missed, % | delay, ms: half; 99% | the limit, s | machines at 99.9% after, s: half; 90%; all | never, of 200 | the same for cranes |
| --- | --- | --- | --- | --- | --- | --- |
| the start, 0 s | 4.4 | 15; 53 | 0 | 3.3; never; never | 84 | 0; 3.9; never |
| steady, 5 s | 5.7 | 15; 53 | 0 | 2; never; never | 50 | 0; 3.7; never |
| the cut, 20 s | 4.7 | 35; 55 | 0 | never | 122 | 0; never; never |
| a relay's machine lost in it, 28 s | 3.4 | 35; 55 | 0 | 3; never; never | 76 | 0; 4.3; never |
| its 45 cranes, on 9 machines | 0.75 | 33; 53 | 0 | 0; 0.2; 0.2 | 0 | 0; 0.2; 1.1 |
| the cut's healing, 35 s | 3.3 | 15; 51 | 0 | 0.5; never; never | 38 | 0; 0.9; never |
| a centre's machine lost, 45 s | 2.9 | 15; 51 | 0 | 0.6; 14; never | 20 | 0; 0.7; never |
| its 20 cranes, on 8 machines | 1.6 | 15; 47 | 0.5 and a handshake | 1; 10; 10 | 0 | 1; 1.1; 1.5 |

| role | the limit, µs | µs a message | a thread's time, %: own code | kernel | waiting for a core | stolen | idle | it runs, %: half; 90%; the fullest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| centres, sending | 5.5 | 9.5 | 12 | 7.0 | 12 | 8.4 | 60 | 19; 22; 28 |
| relays | 4.6 | 12.2 | 2.7 | 5.4 | 8.9 | 3.5 | 79 | 7.6; 13; 18 |
| cranes, receiving | 3.4 | 9.2 | 10 | 7.7 | 11 | 8.1 | 63 | 18; 21; 25 |
| the lab's links | | 21.4 | 3.8 | 13 | 11 | 7.8 | 64 | 19; 22; 26 |
| the lab's applications | | 10.8 | 1.7 | 2.2 | 4.1 | 1.8 | 90 | 2.7; 8.3; 14 |

Another 22% of the busy time was outside these threads, which includes the network's tunnels. An idle thread sleeps until a datagram, a message or a timer.

**The last were last for a slower machine.** Steady traffic misses more than any fault does. In each phase, the last machines needed one that lost 53 to 65% of its time, and the others one that lost 38 to 45%. This sorts each crane's seconds by the worse of its two machines:

| stolen in that second, up to | 2% | 5% | 10% | 20% | 40% | 100% |
| --- | --- | --- | --- | --- | --- | --- |
| of the messages, % | 1.8 | 5.7 | 12 | 23 | 34 | 24 |
| missed, % | 0.094 | 0.057 | 0.063 | 0.081 | 0.29 | 17 |

A machine works for 42% of its time, and the transport is 38% of that work. So it is full when about 60% is stolen, and over half of its messages then miss.
It is not uneven work: an end's fuller thread has at most 1.2 times the mean of its two.

**The worst row of our own is the relays'.** Two thirds of their time are the kernel's. They make 0.69 sends a message, of 4 datagrams each, where a centre makes 0.22 of 11.

**Why the worst crane fails.** Four cranes missed over 1% of their clean messages. Each had only 510 to 1,524 of those, of 120,000, and missed 6 to 18.
The worst had its centre on a machine that lost 51%. Its 12 misses are three frames within 9 ms, with the fibre cut, between two stalls. 96% of all clean misses were in the cut.

**The losses that were reported late,** 1.6 million, follow the stalls too. A loss has 160 ms from its send. Each of the 157 machines that had such a report needed a machine or a link that stood still for at least 151 ms.
A receiver cannot name a message of which it has heard nothing. The records have only each machine's count, so this is not shown for each message.
Another 725,737 messages came in time and were then named `late`, and count as missed. All but 2,389 were on machines that needed one that lost over 25%.

**Our mistake.** A run of smaller ports on these machines never began, since copying a file to them took 44 s and its start had passed. That wasted 46 of the 181 core-hours.
