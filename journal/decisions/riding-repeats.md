# A command's repeats ride with the next, and it waits at only one thread

## The problem

100 commands a second cost a centre about a quarter of its time. We counted every send of `250-cranes-both-ways` and of `250-cranes-video-up`, with 24 cranes, at d1d6d5e9:

| a second, for each crane | video alone | with commands | now |
| --- | --- | --- | --- |
| records of commands: all paths up; fibre cut | | 605; 499 | 604; 488 |
| filler after the cut | | 2,435 | 1,669 |
| runs from the relays to the crane: up; cut | 117; 120 | 423; 726 | 335; 429 |
| bytes to the crane on both radios after the cut, kB | 25 | 248 | 199 |
| calls of `sendmmsg` at the centre's thread, for all 24 | 170 | 3,300 | about 1,500 |

The last column is of steps 1 to 3 below, with the first rule for filler that failed. But its last figure is from the lab's count of sends with steps 4 and 5, which halved. Commands cause no further control packets.
So a command was not costly for its bytes. It left at three to six instants, since each repeat and each batch of filler had a timer. Each instant was a cold visit at the centre, a send at a relay and a read at the crane.
And commands kept the centre's turns 0.65 ms short, with two or three sends in nearly each.

## The design

1. **Repeats and filler ride.** A stream whose frames come at a steady interval sends a repeat with the last frame that is in time for it. A timer remains for a frame that does not come.
   They have one size, so they make one run. They do not share a datagram, since each datagram also helps to end a burst.
2. **The last repeat keeps its age.** With few paths, the one with the most time decides how long a fade a command survives. If no frame comes within a tenth of that repeat's age, it keeps its timer. That is one more visit.
3. **One path has the filler.** A burst of packets is survived if enough packets lie between a symbol and its last repeat, summed over the paths. A packet is thus worth twice as much on a path with twice the window.
4. **A relay passes commands on between its turns,** from its [urgent socket](urgent-socket.md). That takes 0.75 to 1 ms off their mean delay, and costs no video a shorter run.
5. **The centre spends that time.** A busy thread that sends only commands, in shared trunks, sends them in its long turns.

## What each gains

Steps 1 to 3, in the simulator, with the fibre cut: 52,000 commands in each run, and five seeds. The second figures are for paths that are 2 ms longer, where step 2 applies.

| | before | after |
| --- | --- | --- |
| wake-ups for each command | 5.0; 5.1 | 0.05; 1.0 |
| packets for each command, in bursts of 20 | 22.6; 23.5 | 18.8; 19.6 |
| their 99th percentile, ms | 40.5; 42.4 | 37.1; 39.0 |
| missed in bursts of 20 | 0.2; 0.4 | 0.4; 0.6 |
| missed in random bursts, of 20,800 | 1.4 ± 0.4 | 1.4 ± 0.8 |
| missed in fades of 10 ms | 2.8 ± 1.0 | 3.4 ± 1.2 |
| missed in fades of 20 ms, on the longer paths | 22 ± 3 | 26 ± 3 |

**The cost is in fades of time.** The microwave's repeat leaves after 10 ms, not 15. By a two-state model that is 1.45 times the misses in fades of 10 ms, 1.2 in fades of 20, and 1.13 in fades of 40. The runs agree, within their noise.
The time of steps 1 to 3 alone was not measured on a quiet machine.

Steps 4 and 5, on real processes: 28 cranes on a machine with a load of 150, two runs each by turns.

| | before | after |
| --- | --- | --- |
| the centre, µs a message | 8.48, 8.67 | 7.57, 7.76 |
| relays | 7.76, 7.66 | 7.57, 7.76 |
| commands: median, ms | 28.42, 28.48 | 28.16, 28.03 |

All five steps at full size, with [the sender's last two](sending-in-runs.md): 250 cranes for 16 s with the cut after 6, on an AMD EPYC of 32 cores, by turns. The machine was nearly full and 2 to 13% of its time was stolen,
so every run but the last broke the promise, and the misses show little.

| | ddb18dd8 | e71d55ef | ratio of the medians |
| --- | --- | --- | --- |
| the centre, µs a message | 9.14, 9.30, 9.50 | 8.64, 8.76, 8.34 | 0.93 |
| relays | 8.02, 8.39, 8.66 | 8.43, 8.57, 8.58 | 1.02 |
| cranes | 13.31, 13.72, 14.03 | 13.35, 13.80, 13.70 | 1.00 |
| the lab's proxies, which did not change | 14.1, 14.3, 14.6 | 14.1, 14.5, 15.2 | 1.02 |
| commands: median, ms | 32.1, 31.1, 30.5 | 31.6, 31.3, 30.7 | |
| commands missed, % | 1.0, 1.6, 0.87 | 0.75, 0.35, 0.09 | |
| video missed, % | 3.2, 4.7, 2.8 | 3.5, 1.7, 0.08 | |

That build still had the first three faults below.

## What failed

- **Longer turns at a thread that receives commands** (aaf7bade) gained the cranes nothing, and were taken back. Their threads were about 85% busy, so little more could gather anyway.
- **Step 5 behind any relay.** A quiet relay gathers nothing, so it has nothing to give back, and commands took longer. A shared trunk is the sign of a busy one. It is no proof: commands can still take up to 1 ms longer if its other peers are idle.
- **Step 4 in overload.** At twice its capacity a relay kept 0.82 of that whole, on 12 seeds. With no passes then it keeps 0.86 on 24, and 0.88 with no urgent records at all. The record has 0.87. The standard error is about 0.01.
- **Riding with the filler as it was** missed 0.9 of 52,000 for 0.1. Between the microwave's copy and its repeat lay one batch of 13, where two had lain. Step 3 answers that.
- **To raise the one path's filler by the ratio of the windows.** In fades of time, more packets make a burst seem longer, which asks for more. It sent 30 packets for 26. It now adds only what the other paths would have sent.
- **To give the filler to a path that its hop repairs.** That one sends none, and `commands-alone` took 5% more bytes.
- **Riding for long messages.** With no rates in the file, a stream of 20 messages of 44 KB a second passed for a light one. Its repeats doubled each burst, and `S18-short-queue…` sent 15% more. They no longer ride.
- **Riding on thin paths.** Two of the record's files took 3 to 4% more bytes. We guessed that less of the other packets was taken off the filler, and to change that did nothing. It is not traced. A path must have 100 times the stream's rate.

**Not built: a way out of its own for light streams,** with no allocation, lanes or pacer. In one profile with call graphs, on a cold and busy core, a command took about 5 µs from its ring into the window, 7 to leave on its paths, 3 for a timer's visit, and 12 for turns and sends.
That was before steps 4 and 5, which remove about three quarters of the last. No function had over 2 µs. A second mechanism might save 4 µs, and the lanes would stay for small messages in video. **So the aim of 10 µs is missed.**

**Not built: flat lanes with one pacer.** In a crane's profile the lanes, pacers and credit are about 4% together, and the kernel a quarter.

## The grace for late repeats

From e7c46d33 on, every lane that may ride kept its repeats for 1 ms longer, also if its stream was not steady. A sender with a quarter of its core then carried less: `a_sender_with_a_quarter_of_its_core_keeps_some…` broke its 6.7% on 9 of 48 seeds, for 1 of 48 before.
Now only a steady stream has that grace, and 3 of 32 seeds break the limit. `stalls_do_not_cost_more_and_more…` failed at the same commit and passes again, but by luck: over 32 seeds it had 0.813 and 0.811, each ± 0.005, against a limit of 0.81.
