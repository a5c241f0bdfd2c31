# The control plane waits for memory, and fetching it early does not halve it

**The problem.** Control packets, ticks, visits and commands took about 40% of the centre in `250-cranes-both-ways`. The centre took 0.75 of 0.3.0's time, where the bar is 0.50.
We aimed to more than halve that part. **Both are missed.** The part takes 0.56 of what it took, on a half busy machine and with the other changes of that time.
At full size the centre takes 7.65, 7.23 and 7.75 µs a message, against 11.5, 10.9 and 11.1. That is 0.69, and the cranes take 0.96 (17555e45, before the new build profile).

## Why it is slow

A connection is touched once in several milliseconds, so its state is cold each time. A `Path` has 7,456 bytes, a `Connection` 4,136 and a `Hop` 1,536.
On a busy EPYC virtual machine, a miss that waits for another costs 170 to 310 ns, and 4 KB that are prefetched together cost 430 to 830 ns. The control plane ran at about 0.45 instructions a cycle.

The code is cold too, once in each turn. That costs about 60 µs a turn, or 7% of the centre.

| µs | the first in a turn | a later one |
| --- | --- | --- |
| a control packet | 31 | 13.8 |
| a tick | 51 | 18 |
| a visit | 12 | 5.7 |
| a message | 8.9 | 4.4 |

## The design

A control packet, a report, a tick and a visit each have [a footprint](a-senders-cold-state.md): the addresses that they touched last time, which are prefetched in one batch.
No decision changes. Eight scenarios of the simulator give the same results bit for bit.

These are single profiles of `both-ways` with 32 cranes, rings and the fibre cut, in µs for each crane and second. The relays, as a control, took 7.19, 7.18 and 6.95 µs a message.
Each row also has other changes, so it is an upper limit of this design's gain.

| | in all | control packets | ticks | recorder | commands | visits |
| --- | --- | --- | --- | --- | --- | --- |
| the centre before | 18,936 | 3,009 | 1,759 | 174 | 1,536 | 867 |
| footprints for control packets and ticks, and the sender's | 16,903 | 2,170 | 1,157 | 191 | 1,086 | 1,063 |
| for visits too, and the receiver's changes with huge pages | 11,592 | 1,506 | 909 | 135 | 938 | 616 |
| a crane before | 28,154 | 2,643 | 2,596 | 211 | | 925 |
| the first step | 25,555 | 1,914 | 2,083 | 192 | | 986 |
| the second | 21,755 | 1,553 | 1,781 | 151 | | 548 |

The footprints take up to 2.5 KB for each connection: 1,000 idle cranes went from 128.7 to 131.2 MiB at the centre. Their processor time went from 0.89 to 0.75 cores, in one run.

**Our wrong guess was that this gain carries over to a full machine.** Only a third of it does. One build takes 3.7 µs a message on a quiet machine, 5 to 6 on a half busy one, and over 7 on a full one.
Probably a core's sibling has already filled the waits, so that only fewer instructions help there. That is not proved.

## Smaller steps

Two labs ran at once with 18 cranes each, one for each build. Equal builds then differ by up to 1%. Each figure is the ratio of one such pair.

| change | the centre | the cranes | kept |
| --- | --- | --- | --- |
| a footprint's notes at half the size, and losses settled a word at a time | 1.009, 0.994, 0.978 | 1.004, 1.013, 1.001 | yes, for the memory |
| a report is read and written in place | not measured; under 1% by the profile | | yes |
| a footprint for the recorder | its step took 192 µs for 191 | | no |
| the clock forgives doubts only after a better echo | about 295 µs for 257, since each doubt is judged about once anyway | | no |

The last two are in "Try a footprint for the recorder's steps, and to forgive only after a better echo".

## The build profile

Measured in the same way. Only the service was built, and its dependencies kept 16 units. The time is that of a whole build on four cores.

| profile | against | the centre | the cranes | the relays | build |
| --- | --- | --- | --- | --- | --- |
| thin LTO and 16 units, as before | | | | | 227 s |
| one unit | that | 0.981, 0.979, 0.986, 0.974 | 0.976, 0.973, 0.973, 0.985 | 0.979, 0.989, 0.994, 0.976 | 343 s |
| **one unit and fat LTO** | one unit | 0.966, 0.954, 0.987 | 0.973, 0.974, 0.981 | 0.980, 0.977, 0.987 | 505 s |
| one unit only for the crates of the packets | 16 units | 0.975, 0.962, 0.994 | 0.976, 0.975, 0.990 | 0.987, 0.995, 1.013 | |
| `opt-level` s for the scheduler, and 2 for the protocol and the trunks | level 3 | 0.991, 1.002, 0.972 | 1.008, 0.996, 1.012 | | |

So the chosen profile takes about 0.95 at the ends and 0.965 at a relay. Its last four minutes use one core for each program. The code on huge pages gained nothing in two pairs.
We tried no other allocator, since `malloc` is 0.3% of the profile. [Profile-guided optimisation](profile-guided-builds.md) came later.

## Where the time is

At the centre, in µs for each crane and second, from the last profile above. The floors are the counted instructions at about 1.5 a cycle.

| | now | floor | what stands in the way |
| --- | --- | --- | --- |
| control packets and ticks | 2,415 | 750 | 20,000 instructions for a packet and 30,000 for a tick, spread over many small functions |
| of that, fetching and noting footprints | 550 | | the state is large, and its hot fields lie among cold ones |
| the clock | 417 | | every delivery is checked again, in 128-bit arithmetic |
| reports: taking them in; parsing, decrypting and following them | 335; 196 | | each report updates every path's estimates |
| the allocation; writing control packets; hops | 216; 190; 172 | | they run at every tick, and [rarer ticks failed](calm-connections.md) |
| commands | 938 | not measured | a command and its repeats take the video's way out |
| visits | 616 | not measured | each asks every stream and path for its next time |
| the recorder | 135 | not measured | |

**Not built.** The gains are estimates from the profile.

- *An interval for reading that follows the time spent on reading,* and not the whole load: 3 to 5% at full size. Commands would wait 0.25 ms longer.
- *Brief ticks:* 2.5%. They change the protocol's behaviour.
- *A timer's visit that only transmits:* 0.6 to 1.3%. It would settle losses later.
- *The clock's offsets in 64 bits:* 1%, and each sum would need a proof that it cannot overflow.
- *All control packets of a turn together:* nothing. Those that already come back to back take 13.2 µs, against 13.8.
- *A way out of its own for commands.* They are 8% of the centre, which limits its gain.
