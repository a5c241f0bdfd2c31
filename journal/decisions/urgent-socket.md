# Commands have a socket of their own

**The problem.** Commands shared a socket with video, so their priority began only after the queue. With the fibre cut, a receiver that was a little overloaded missed 2 to 9% of them (ST3).

## The design

A sender marks the records of a high-priority stream of up to 1,000 messages a second. Every hop packs them apart from other streams' symbols, and sends them first. A bit in the datagram's first record
lets the kernel's `SO_REUSEPORT` program steer them to a second socket at the same port. So NATs and firewalls see nothing new.

**The packet numbers stay shared,** in the trunk and on the path. A burst of loss is counted in packets of all streams, and a direction that has only commands must still measure its path.
So a command that simply overtook a backlog would make all of that count as lost, and its sender would add repairs. The two sockets are therefore merged by the kernel's timestamps.
Only what a turn does not reach overtakes. A relay forwards it. An end gives the symbol to its stream, and counts the packet later, in its place. A thread that keeps up does nothing twice.

| option | why not |
| --- | --- |
| A trunk of its own | Not built. It doubles the handshakes, and the searches for the MTU. The path's numbers would still be overtaken |
| A datagram type of its own | Not built. A relay must know each record's class anyway, and every tool that reads datagrams would have to learn the type |
| A port of its own | Not built. A network card that joins runs (GRO) could then never put a command behind video, as it now can if the last datagram before it is of full length. But each NAT needs a second entry |

**False priorities.** A turn begins with one batch of each urgent socket, and further ones compete by age. A relay reads the two sockets by turns, and unmarks what exceeds an end's allowance. An end takes no more than that allowance early.
One liar can still fill a relay's urgent socket. The others' commands then wait as they always did.

## What it gains

| commands missed | before | after |
| --- | --- | --- |
| real processes, ST3's script, 10 cranes, one run each, with an earlier form | 6.3% | 0.6% |
| simulator, a receiver that reads too slowly for 12; 16 cranes, five seeds | 4.3; 23% | 0; 0 |
| the same with 8, stalled for 20 ms in each 100 | 14% | 0.07% |
| the same at a relay | 0.35% | 0.05% |

Video misses about as much as before, and 12% more in the third row. With the model's usual costs, where reading is cheap, the simulator shows no gain.

## What failed

`Z7-slow-receiver` has a thread that is 100 times slower, and one deferred connection. These are its late reports of losses, on 100 seeds. It had 6.6 ± 1.3.

| form | late reports | why |
| --- | --- | --- |
| each socket is read only if the poll named it | 44 ± 9 | In a long turn, video that had come since the poll overtook commands that had too. Shed packets then counted as lost. So a turn that is over 0.5 ms old reads both |
| commands overtake a deferred connection's queue of any age | 28 ± 6 | A third fewer commands missed, but their delivery took the slices in which the marks are read |
| the same, and its next slice delivers at once | about 200, on 32 seeds, with the first fault too | It never reads again |
| **they overtake that queue while it is under 25 ms old** | **7.2 ± 1.5** | |

**A flood of the urgent socket** was at first never known for one, since its batches were judged with the other socket's. Its overflows then counted as overload.

## Control packets during an overflow

At four times its capacity, a receiver reported losses late on 11 of 240 seeds, and 0.3.0 on 9. Its ordinary socket dropped every control packet of a connection for 80 ms, so no mark showed the losses.
A receiver now says in its control frames that a socket has overflowed, and its peer then marks its control packets as urgent. They still wait their turn, but are not dropped.

| control packets are urgent | of those 11 seeds, still late |
| --- | --- |
| while the peer has paused a stream ("Try marking control packets as urgent…") | 11. The pause comes after the damage |
| while the peer's load is *high* or *full* | 10. That takes a window of 100 ms too |
| while it is not *light*; always | 0; 0. But every busy port would pay for their own runs |
| **while the peer says that it overflows** | **0, and 0 of all 240** |

With it, a full thread that stalls often has breaks in its strain: `frequent_stalls_raise_no_alarm…` had 3, 5 and 22 alarms for 19 cranes on three seeds. So a relapse within 10 s now raises no second alarm. The first is still false (D13).

It was played only in the simulator. To hold the test to 0.3.0's record instead was proposed, and would have been looser.

**Not built.** An end does not wake sooner for an urgent datagram, though [a relay does](riding-repeats.md).
