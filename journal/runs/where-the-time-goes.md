# Where the time goes

The main job is a stream, so it has no end to wait for. Its two costs are the processor time of a message, and its delay. The long tail is the messages that miss 60 ms, and the cranes that have them.

`scripts/where-time-goes` made the first table: `250-cranes-both-ways` with rings, for 22 s, on an AMD EPYC virtual machine of 32 cores that ran nothing else. The profile is of five seconds with the fibre cut.
[The runs on many machines](the-port-at-0.4.md) give the rest. Each column is one run. [The whole port's newest tables](where-the-ports-time-goes.md) have each phase and role.

## One machine, 250 cranes, at 73dcd05f

| | the centre | the relays | the cranes |
| --- | --- | --- | --- |
| µs a message; 0.3.0's | 7.8; 10.2 | 8.1; 8.0 | 12.9; 12.9 |
| the limit | about 3.4 | about 4.6 | about 5.5 |
| of that time, computing | 84% | 43% | 67% |
| in the kernel: sending; receiving | 5; 5% | 32; 19% | 24; 4% |
| going to sleep and waking | 5% | 5% | 4% |
| on disk | none | none | none |
| busy threads that run: the median; the busiest | 51; 56% | 44; 53% | 79; 86% |
| the same that wait for a core | 4 to 7% | 8 to 13% | 3 to 8% |
| the rest of their time | they sleep, until a datagram, a message or a timer | the same | the same |

**The limit** is the kernel's measured time, since the datagrams must cross it, and a calculated floor for our own code. That counts the cipher and the tags at their measured speeds, each copy once, and 13 ns for each cold line.
At the centre the floor is 1.3 µs for [the way in](../decisions/heads-and-deliveries.md), and we allow 0.9 for commands and control packets. For the relays it is one tag for each datagram and the recoding, and for the cranes also the cipher and the repairs. The last two are rough.

| | the limit | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- | --- |
| video's delay, ms | 8 on the fibre; 25 on 5G; 40 to repair a burst | 31 | | 49 | 0.034% missed 60 |
| the commands' delay, ms | the same | 29 | | 44 | 0.026% missed |
| a crane's misses, % | 0.01 in the simulator | under 0.1 | under 0.1 | 0.23 | 0.26 |

**Why the last were last.** 62% of the misses were in the first second, and 9 of the 14 cranes over 0.1% have consecutive numbers, and so share a thread. So one thread was late as the traffic began. The cut itself cost 200 messages of 10 million.

## The same at 8065ccf9

By turns with 0.3.0, on three fresh seeds, with under 0.4% of the time stolen. It has the fetching in batches, huge pages and fat LTO. No run had a breach.

| µs a message | 0.3.0 | 8065ccf9 | ratio of the medians |
| --- | --- | --- | --- |
| `both-ways`: the centre | 10.81, 10.80, 10.66 | 7.53, 7.55, 7.45 | **0.70** |
| the relays | 8.37, 8.36, 8.38 | 8.65, 8.64, 8.59 | **1.03** |
| the cranes | 14.29, 14.20, 14.15 | 13.28, 13.27, 13.22 | 0.93 |
| all roles | 33.5, 33.4, 33.2 | 29.5, 29.5, 29.3 | 0.88 |
| the applications | 5.21, 5.15, 5.10 | 5.30, 5.30, 5.22 | 1.03 |
| video missed, % | 0.24, 0.086, 0.019 | 0.011, 0.041, 0.010 | |
| by the worst crane, % | 2.5, 0.74, 0.22 | 0.10, **6.6**, 0.10 | |
| commands missed, % | 0.055, 0.076, 0.058 | 0.020, 0.030, 0.022 | |
| `trunked`: the centre | 10.52, 10.41, 10.39 | 9.06, 9.15, 8.87 | 0.87 |
| all roles | 30.2, 30.2, 30.0 | 25.6, 25.8, 24.9 | 0.85 |
| missed, % | 0.21, 0.055, 0.33 | 0.016, 0.015, 0.010 | |

The 6.6% is not traced; it may be ED1. Video's delay is 29 ms at the median and 49 at 99%, as in 0.3.0. In one more run, the centre computed for 77% of its time, the relays for 35% and the cranes for 62%.

**What stands in the way.** The centre is at 2.2 times its limit. The same build takes about half as long for a message on a machine with idle cores, and steps that gained 20% there gained 7% here.
We guess that full machines share their cores' other threads and the memory's bandwidth, so that only fewer instructions and lines help. That is not proved, since these machines have no hardware counters.
[The way in](../decisions/a-receivers-cold-state.md), [the control plane](../decisions/a-cheaper-control-plane.md) and [the sender](../decisions/a-senders-cold-state.md) each list what is left, and no part is over a tenth.

## The whole port: 4,000 cranes on 127 machines, at 310fb069

60 s, with the cut and two machines destroyed. The messages have 0.378 of their bytes. The machines are virtual, with 8 cores.

| | the limit | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- | --- |
| the delay of a message that arrives, ms | 8 to 40, as above | 21.5 | | 54 | 11.6% missed 60 |
| a crane's misses, % | 0.01 in the simulator | 4.3 | 36 | 81 | 90 |
| a machine's time that it works, % | | 65 | 68 | | 75 |
| that its hypervisor takes, % | | 8 | 24 | | 57 |
| until a spare has a lost centre's cranes, ms | 500 of `takeover_after`, and a handshake | | | | 1,052 |

A machine's 32 cranes took 2.1 cores for the transport: 0.68 to send, 0.78 to relay and 0.64 to receive. That is 33 µs a message, beside a limit of about 13.5. The emulated links took 1.3 cores, the applications 0.5, and the rest about 1.3, which includes the network's tunnels. Nothing used a disk.

**The last were last for a slower machine.** The five stalls that cost most were all on the one that lost 57%, and lasted 0.6 to 1.1 s. 95% of the misses were within reach of a stall of over 3 ms.

### Again at 5c43b434, on 202 machines

| | the limit | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- | --- |
| the delay of a message that arrives, ms | 8 to 40 | 17.6 | | 54 | 5.4% missed 60 |
| a crane's misses, % | 0.005 in the simulator | 1.2 | 16 | 49 | 65 |
| a machine's time that it works, % | | 43 | 50 | | 58 |
| that its hypervisor takes, % | | 17 | 31 | | 56 |

A machine's 20 cranes took 1.25 cores for the transport, the emulated links 0.93 and the applications 0.45. The last were again last for a slower machine: 99.4% of the misses were within reach of a stall.

## Pushed further, on one machine

`250-cranes-both-ways-faults`, with `--no-proxies` and a quarter of the cranes lost to spares. One run each, of 73dcd05f.

| cranes | the machine is busy | video missed | what gives way |
| --- | --- | --- | --- |
| 250 | 59% | 0.94% | the cranes' threads: the lab puts 32 cranes on each, which takes 95% of a core with the links inside |
| 400 | 86% | 19% | all threads. Starved centres lose cranes to their spares |
| 500 | 89% | 41% | the same |
| 250 with the cut alone, and 50 on a thread | 56% | 5.4% | the cranes' threads again. The centre then takes 6.8 µs |

So the ends are busy, and in our own code. They must do less for each message, and waiting is no part of it.

### With smaller groups, at 691369fd

The same faults, with `--stall-ms 3`, on another machine of 32 cores. One run each, on fresh seeds, with no breach. The plain share leaves out only the time until the spares have their cranes.

| cranes | interface | links | on a thread | busy | video missed, %; worst crane | commands, % | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | UDP | inside | 16 | 71% | 0.016; 0.28 | 0.048 | **passes** |
| 200 | UDP | proxies | 16 | 83% | 0.28; 3.4 | 0.24 | fails |
| 250 | UDP | inside | 21 | 83% | 0.029; 0.21 | 0.11 | fails |
| 250 | UDP | inside | 16 | 87% | 1.8; 26 | 0.37 | fails |
| 250 | rings | inside | 16 | 79% | 0.52; 7.3 | 0.12 | fails |
| 250 | rings | proxies | 16 | 90% | 3.0; 30 | 1.1 | fails |
| 320 | rings | inside | 16 | 92% | 2.9; 48 | 0.73 | fails |
| 320 | rings | inside | 20 | 89% | 1.3; 10 | 0.55 | fails |

**With rings this test cannot pass at any size.** The lab kills the centre's ends, but its applications live on. Their library then names as `late` the last 150 ms that it had delivered, since no check can follow.
Those were 59,775 of the 68,973 misses of the 250 cranes, and 8 cranes missed 0.37% in that way. A lost machine would take its applications with it. We left the verdict as it is, and use UDP gateways for this test.

4,000 cranes with one message in 10 s, on the lab's default threads, missed 53%: nothing before the cut, and nearly all after it, when the threads were overloaded. With one in 33 s, 13 of 5,404 missed, in the second after the cut.
