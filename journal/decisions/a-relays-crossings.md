# A relay's crossings of the kernel

## The problem

In `250-cranes-both-ways` the relays take 8.6 µs a message, which is 1.02 of 0.3.0's time. The aim is 0.66. At full size 35% of that is our code, 35% sending, 24% reading and 5% waking.
**These steps gain about 1.5% together, so the aim is missed.**

## What a relay does

A preloaded library logged each call at bffc3c7e, with 24 cranes and the fibre cut. It is one run, and the figures are for a second and one crane. A crane has about 1,900 messages.

| | 5G | microwave | the cut fibre |
| --- | --- | --- | --- |
| runs read | 726 | 572 | 16 |
| runs sent | 254 | 210 | 23 |
| of those, with commands or their filler, to the crane | 181 | 139 | |
| of those, a second run only because a control packet made one datagram longer | 26 | 2 | |
| rests and passes, for all 24 | 507 and 447 | 851 and none | 119 |

So two sends in three carry under 400 bytes to one crane. The ends decide when those leave, and none may wait.

## What each step gains

A thread drew eight switches anew every 15 ms, and wrote down its processor time and its datagrams. Each gain is from a regression on those, over 60 s, with 24 cranes on four cores of a busy AMD EPYC virtual machine.
The builds had no link-time optimisation, and each step had one run. Switches that did nothing gave up to 0.8% for one relay and 0.2% for all. The two commits that begin with "Try" have the switches.

| change of the time, % | 5G | microwave | all three relays | |
| --- | --- | --- | --- | --- |
| **no epoll set:** four descriptors in one `ppoll` | -1.4 | 0.0 | -0.5 | kept |
| **a busy thread reads after its rest without asking** | -0.8 | -0.3 | -0.6 | kept |
| **a control record takes its token from a flow** | -0.6 | -0.4 | -0.4 | kept |
| a pass in the last third of a turn begins the next | -1.7 | has no passes | -0.5 | see below |
| the same in the last two thirds, beside that | -0.3 | | +0.2 | |
| an end's state is fetched once in a turn | -0.2 | +0.2 | 0.0 | |
| to look ahead only at the first records of a lone trunk's run | +0.1 | +0.5 | +0.3 | |
| a socket of its own for sending | +0.5 | +0.7 | +0.4 | |
| no check of a run's owner; no audit of drops after a full batch | 0.0; +0.3 | 0.0; +0.3 | 0.0; +0.1 | |
| to reset only the headers that the last read used | 0.0 | -0.9 | -0.4 | too near the noise |
| no look at the wall clock's timer | -0.3 | -0.6 | -0.6 | two steps of that clock could go unseen |
| a plain sleep in place of `ppoll` | -0.8 | -0.7 | -0.9 | no caller could wake the thread |

**At full size,** by turns on a quiet machine and with no profile, the relays took 8.59, 8.68 and 8.48 µs a message before the kept steps, and 8.37, 8.53 and 8.39 with them.
That is 0.98. The centre beside them took 0.98 to 1.00 of its time, so the gain is 1 to 2% at best. That build still fetched an end's state once in a turn.

An epoll set is also called back for each datagram that arrives. In the lab the sender pays for that, and on a real host the interrupt does, so the first row leaves it out. It was not measured.
The quiet relay of the cut fibre may take 2% more with `ppoll`, which is twice its noise.

**The turn that begins with a pass** ("Begin a relay's turn with a pass that comes near its time") failed `a_relay_keeps_its_bars`. With 10 ms stolen in 30, its own seed missed 1.26% for a limit of 1,
and after an overload the worst stream was a hair under its limit on two seeds. That test [passes by luck](a-relays-wake-ups.md#what-failed), so it may be chance. The gain was too small to find out, and the step was taken back.

**A run in one piece of memory** costs the kernel 313 to 331 ns a datagram, and 51 pieces cost 352 to 369, in three runs of a small program. To copy them together first takes 372 to 409.
A record's place cannot be known before the run's longest is, so the gain of under 1% was left.

**The wrong guess** was again that repeated work costs much. A frame's later runs fetch state that is in the cache already, and to skip that gained nothing.
Whole runs by turns could not resolve any of this: one build's share of all roles' time varied by 8% either way.

## What stands in the way

With no code of ours at all, the relays would take 0.66 of 0.3.0's time. These are shares of one profile of the full build, with 28 cranes, but for the kernel's rows, which are of a quicker build with 32.

| | share, % | why it stays |
| --- | --- | --- |
| the kernel's two copies | 7, and 13 at full size | a datagram's tag is checked, so it must be read |
| delivery on loopback | 7 | a real card's driver takes its place |
| routes | 1.5 | connected sockets need a call for each run, where one now takes up to 64 |
| control messages of a read: the arrival time and the ECN field | 2.4 | the protocol needs both |
| tags | 5 | |
| fetching cold state; copying into the outbox | 4.5; 3 | to send from the inbox would take a send for each read |

What is left is in the number of sends, and so at the ends. A send of a command costs a relay about 8 µs, so these are estimates:

- About half of the commands' last repeats on 5G leave by their own timer, 2 or 3 ms after another command. That is a tenth of all sends, or 3% of the time. [It protects commands from fades.](riding-repeats.md)
- If a centre's control packet left with that lone repeat, and not with three symbols, the relay would save a twentieth of its sends. Padding would do the same, for 2% more bytes on the radio.
- A cut path still has 23 sends a second for each crane at its relay, and 80 at the crane.

`hawser bench relay --threads 1` forwarded all but 0.015% of 500,000 packets a second at bffc3c7e, with 0.97 of a core. It made 20,500 of the 75,000 recoded packets. These steps are too small to change that.
