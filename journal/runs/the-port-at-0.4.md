# The whole port at 0.4.0

## The questions

1. **One machine that runs nothing else.** Where does the time go with 250 cranes, and how many cranes does it pass with every fault?
2. **Many machines.** One machine of 32 cores is full below 500 cranes. Do 4,000 cranes and 8 million messages a second keep 99.9% through a cut of the fibre and its return, and the loss of a relay's machine and of a centre's?
   The steps are six machines, to try the scripts and fix the threshold for stalls; then 1,000 cranes on 34; and 4,000 on 127 only if 1,000 pass.
3. **250 driven cranes** fill one machine of 32 cores, even at a tenth of their rate. Does any of their drivers notice when the machines of their host and of its standby stall and die? They need 21 machines, and the hosts two.
4. **1,024 have failed.** But [the table of where the time goes](where-the-time-goes.md) is asked for at full size. Does anything give way with 4,000 cranes on 127 machines that does not with 1,024? And do 1,024 pass on the steadiest 34 of those?
5. **Which role raises `overloaded` on a machine with room, and what do the clean misses follow?** It does not show on one machine, whose hypervisor takes nothing. Nine machines are the fewest with the port's layout. They keep the ends' logs, and each thread's wait for a core.
6. **With 32 cranes on a machine, the ends' threads wait for a core as long as they run. Do 1,000 pass with 16 or 20?** They need 65 or 52 machines, chosen from 80. If they do, 4,000 follow on the most that we can borrow, which is 256. The same machines then play full-size messages, as far as their network allows.
7. **How long does each phase keep 4,000 cranes under 99.9%, where does each role's time go, and what did the speed work change?** No run has kept that, and one machine is full below 500 cranes. Eleven machines try the scripts.
   Then 202 are the fewest with 20 cranes on each, once before that work and once after. The second time, the steadiest of them play smaller ports, to find the largest that passes three times in a row.

## The port

The machines were virtual, with 8 cores of an AMD EPYC, and their hosts were oversubscribed. The scenario is `kestrel-small-packets`, with rings: the port's packets, but 0.378 of its bytes.
*Both lost* means that a relays' machine was destroyed in the cut, and a centre's after it. These are all the runs, in order. Where machines were chosen, that was before the run, and none was left out afterwards. None had a breach.

| build | cranes | machines | faults | stolen, worst | **missed, %** | threshold, ms | clean, % | missed of those, %; worst crane | takeover, ms | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73dcd05f | 192 | 8 | cut, both lost | 22% | 3.1 | 10 | 83 | 0.46; 2.1 | 1,003 | fails |
| the same | 192 | 6 | cut | 31% | 8.7 | 3 | 57 | 0.018; 0.12 | | passes |
| the same | 120 | 6 | cut | 22% | 0.76 | 3 | 72 | 0.007; 0.07 | | passes |
| the same | 1,024 | 34 | cut, both lost | 54% | 12.0 | 3 | 41 | 0.27; 38 | 1,246 | **fails** |
| 1a54da7a | 1,408 | 44 | cut; 25 s | 55% | 11.3 | 3 | 48 | 1.4; 100 | | fails |
| the same | 720 | the best 30 | the same | 60% | 6.5 | 3 | 70 | 0.11; 100 | | fails |
| 73dcd05f | 720 | those 30 | the same | 31% | 1.8 | 3 | 74 | 0.36; 24 | | fails |
| 1a54da7a, two threads | 720 | those 30 | the same | 39% | 2.9 | 3 | 67 | 0.094; 44 | | fails |
| 1a54da7a | 1,024 | the best 34 | cut, both lost | 23% | 7.0 | 3 | 69 | 1.5; 39 | 1,048 | **fails** |
| the same, groups of 16 | 1,344 | 42 | cut; 25 s | 65% | 20.9 | 3 | 26 | 0.40; 100 | | fails |
| 310fb069, groups of 16 | **4,000** | 127 | cut, both lost | 57% | **11.6** | 3 | 44 | 1.2; 100 | 1,052 | **fails** |
| the same | 1,024 | the best 34 | cut, both lost | 21% | 5.2 | 3 | 60 | 0.46; 7.5 | 1,123 | **fails** |

The first three were to choose the threshold. At 10 ms, several shorter stalls on one message's way add up to a miss that counts as clean. **It is fixed at 3 ms** for all later runs.

**Why 1,024 failed.** Threads that needed 30% of a core raised `overloaded` 1,044 times, even on machines that lost only 7%, and paused streams for up to 15 s. So misses fell far from any stall.
The 344 cranes whose two machines raised no alarm missed 0.48%, and 0.07% of their clean messages.

1a54da7a has [the new rule of overload](../decisions/measured-room.md), and the longest gap of its 1,024 cranes is 3.4 s. But it failed too, for two more causes:

- **Our layout.** We gave each centre two threads, but its 32 cranes were one group, and a group shares a thread. That thread was 65 to 84% busy, on a machine that was two thirds full, so it really was overloaded.
  With groups of 16, none of the 13 machines that lost under 12% raised an alarm. `lab-port` now has such groups.
- **The machines.** Which of them loses 30 to 60% of its time changes from one minute to the next, so choosing helps little. Such a machine cannot carry its load. Its cranes have a handful of clean messages, and miss those too.
  Fewer cranes help little either: a machine is 60% busy with 24, and 66% with 32, since most of the cost is for waking and for the network's tunnels.

**4,000 cranes** sent 480 million messages, and 74 Gbit/s crossed the network. Nothing gave way that had not with 1,024: no breach, the same time for the takeover, and about the same cost of 33 µs a message.
Their records have up to 1 MB each, and a merge takes under a minute. 2.3 million losses were reported late.

**The groups of 16 were not the whole cause.** The last 1,024 still raised `overloaded` 707 times, on machines that were up to 70% busy and lost up to 21%. That is not traced.
The next run should record each thread's wait for a core, and which role raises the alarm. A lab that takes less than its 1.9 of each machine's 4 cores would leave the transport more room.

Two of the clusters had machines with AVX2 alone, and no byte was wrong there. One more machine of 32 cores lost half of its time, and 0.3.0 and 1a54da7a both missed 99% of 250 cranes' video on it, with no breach.

## With room on each machine

These are all the later runs, in order, with the threshold of 3 ms. None had a breach.

| build | cranes | machines | faults | stolen: median; worst | **missed, %** | clean, %; least in a phase | missed of those, %; worst crane | `overloaded` | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 691369fd | 288 | 9 | cut; 45 s | 10; 54% | 20.0 | 36; 31 | 0.75; 12 | 461 | fails |
| the same | 144 | those 9 | the same | 17; 48% | 3.7 | 38; 29 | 0.011; 0.73 | 43 | fails |
| the same | 288 | those 9 | the same | 9; 56% | 23.1 | 31; 24 | 1.6; 100 | 545 | fails |
| the usual share | 1,152 | 72 | cut; 25 s | 27; 66% | 18.8 | 19; 18 | 0.031; 100 | 620 | fails |
| the same | 1,000 | the best 52 | cut, both lost | 20; 47% | 5.5 | 33; 30 | 0.059; 6.4 | 564 | fails |
| the same | 512 | the best 34 | cut, both lost | 11; 54% | 2.2 | 56; 46 | 0.028; 3.3 | 65 | fails |
| the same | 512, **1,200 bytes** | those 32 | cut; 45 s | 15; 53% | 6.6 | 42; 35 | 0.058; 12 | 134 | fails |
| 5c43b434 | 4,096 | 256 | cut; 22 s | 22; over 60% | 9.3 | | not merged | | |
| the same | **4,000** | the best 202 | cut, both lost | 17; 56% | **5.4** | 41; 30 | **0.065**; 14 | 1,865 | **fails** |
| the same | 1,008 | the best 65 | cut, both lost | 11; 63% | 3.1 | 56; 48 | 0.023; 1.6 | 134 | fails |

*The usual share* is the commit "Judge a thread's load by the share of a core that it usually gets". 5c43b434 is the release build. The runs of 1,152 and 4,096 were to choose machines. The takeovers took 1,002 to 1,015 ms. The full-size messages put 24 Gbit/s on the network.

**The alarms were true.** The first three runs kept each thread's times. With 32 cranes, an end's thread ran for 0.35 to 0.41 of the time, and on the machines with alarms it waited for a core for another 0.25 to 0.40.
It waited behind the lab's own links and applications, and behind stolen processors. So "30% busy" had been a wrong reading: we had counted only the time in which it ran.
60 to 75% of the clean misses were in pauses of 300 to 500 ms that followed a slow spell.

**What helped.** Half the cranes on a machine took the clean misses from 0.75 and 1.6% to 0.011%, with the same build. The new rule's own gain is not separated from that here; [its entry](../decisions/measured-room.md) has it.

**What still fails** is the worst crane, and sometimes the third of clean messages. The one worst crane that we traced, of the 1,000, was on a machine that lost 38% and raised 88 alarms, with pauses of up to 0.9 s.
Such a crane has few clean messages, from 18 to 12,000 of 120,000, so one late frame can be over 1% of them. The farm was also busier than in the earlier runs, and more so the more machines we loaded.

**4,000 cranes** put 75 Gbit/s on the network, and took 31 µs a message. Their clean messages kept 99.9%, where the first run of 4,000 had 98.8%. The run fails by its worst crane, and because only 30% were clean before the cut.
**It also lacks two of its 200 records, by our mistake:** we destroyed those two machines for the next run, before we had fetched them. So 40 cranes are not in its figures, which are of 475 million messages.
Those machines' stalls are missing too, so some struck messages count as clean. 564,202 losses were reported late, and 3,157 cranes were under 99.9% with the stalls counted.

**1,008 cranes failed by the worst crane alone.** It was one of the 16 whose centre was destroyed, and all of its 593 clean misses were in the last 0.3 s before that. The other 15 have such a run too.
They are probably messages that came in time and were then named `late`, since no check could follow; the records do not tell. That is 0.5% of a minute, and this crane's machine left it only 31% clean. We left the verdict as it is.

**What stands in the way** is the machines. The median one lost a sixth of its time and the worst over half, and which is the worst changes each minute. No more can be borrowed at once, so there is little to choose from. A pass needs cores that nobody shares.
The three clusters took 387 core-hours.

## 250 driven cranes

`gaps.py --cranes 250 --rate 200` filled one machine of 32 cores, and nearly everything missed with no fault at all. Another machine lost 70% of its time, and the terminal did not come up.
So `tests/failures/spread.py` plays them on 21 machines, with one host and its standby on two more. 40 desks are on another machine than their crane. Both runs are of 73dcd05f, and each has 500 streams and phases of 10 s.

| | no fault | both hosts stall for 1.5 s | no fault | both hosts die |
| --- | --- | --- | --- | --- |
| **2,000 messages a second; the processes are killed** | | | | |
| a stream's longest gap, ms: half; 90%; the last | 51; 260; 862 | 51; 201; 519 | 36; 154; 1,129 | 39; 120; 625 |
| streams with a gap over 40 ms | 305 | 292 | 224 | 241 |
| lost, %; new epochs | 7.2; 3 | 4.8; 1 | 3.3; 0 | 2.9; 1 |
| **200 a second; the machines are destroyed** | | | | |
| a stream's longest gap, ms: half; 90%; the last | 21; 214; 527 | 20; 48; 127 | 21; 100; 199 | 20; 48; 129 |
| streams with a gap over 40 ms | 104 | 72 | 137 | 73 |
| lost, %; new epochs | 1.6; 0 | 0.06; 0 | 0.22; 0 | 0.03; 0 |

**The hosts' faults do not show, but the bar of 40 ms is not met in any phase.** The drivers' own machines stood still for up to 159 ms, and lost up to 46% of their time. No message was wrong.
The first run kept no logs, but its gaps of up to 1.1 s explain its five new epochs: [a crane leaves a driver that is silent for 200 ms](../decisions/a-silent-driver.md).
