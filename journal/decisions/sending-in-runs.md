# The sender writes and counts in runs, which gains 3 to 5%

**The problem.** A sender took 8 to 9 µs for a message of `250-cranes-trunked`, and 12 in `250-cranes-both-ways`. Each record
went through the whole chain from its lane to its trunk, had an entry of its own in the path's account, and a destination of its
own on the way to the socket. A prototype with raw pointers and AVX-512 had reached 0.82 in `trunked`, by four such changes and
quicker tags. The aim was that figure with sound code. **It was missed.**

**The method.** 24 cranes with rings on one thread, for 4 s with the fibre cut at 1.3 s, on five or six cores of a busy Xeon
virtual machine. Only the sender's program differs. Its time is divided by that of the relays and the receiver in the same run,
which repeats to about 1%, where the time itself moves by 10%. The base already has the quicker tags.
Fifteen scenario files gave the same output in the simulator before and after, so misses and bytes are as they were.

| medians of five and four runs, by turns | `trunked` | `both-ways` |
| --- | --- | --- |
| the base | 0.484 | 0.645 |
| the first design: a run is chosen and then written, and a frame fetches its state ahead | 0.469 | 0.653 |
| **each record is written as it is chosen, and no state is fetched** | **0.460** | **0.631** |
| the same, with a run's datagrams side by side in memory | 0.461 | 0.628 |

So the sender takes 0.95 and 0.98 of its time. The worst runs of the chosen row had 0.468 and 0.640.

## What was kept

Each gain is from profiles, as a share of the sender's time, since most are below what the runs can resolve.

| change | gain |
| --- | --- |
| The account of sent packets is by runs. A packet has four bytes for 24, and a report walks the runs in flight, not twice through their packets | 2% |
| One `Transmit` has all of a trunk's datagrams, so its flow, its name and its route's refusals are looked up once | 1.5% |
| A run looks up its hop, its MTU and its keys once (`Appender`) | about 1% |
| A frame wakes its connection once (`Frame`) | 0.5% |

## What failed

| tried | result |
| --- | --- |
| Choose a whole run first, and then write it with exact prefetches. With the fetches of the next row, it is b513c479 | 2 to 3% slower. Our guess is that the choice of the next record used to overlap with this one's tag |
| Fetch the lanes, the paths and the hops at a frame's first message | nothing. The profile only moved to the prefetches |
| One pass over the window for a run's dense repairs (417dabcb) | nothing, in either file. A run has two or three, and the first pass pays for the cold window either way |
| Datagrams side by side, so that the kernel gets one piece ("Lay a run's datagrams side by side, and give the kernel one piece") | nothing |
| Send at 96 or 16 KB, in place of 512, so that the outbox stays in the cache | 2% and 9% slower in `trunked`, since the runs get shorter. No gain in `both-ways`, in noisy runs |
| Prefetch into the first cache; drop any one of today's prefetches of bytes | up to 2% slower, on two runs each |
| Huge pages for the heap | 2% quicker on two runs. [Earlier trials](endpoint-speed.md) had stalls |

**Not built: writing at the turn's end.** The prototype names symbols by pointers, which a later visit can overwrite. To be
sound, each window would have to outlive the turn's records. What that buys is a send buffer that stays in the cache, in one piece.
The fourth and fifth rows tried each half of that, and found nothing. So records are written in their run.

**Not built: flat lanes with one pacer.** The four pacers are one cache line together, and are charged once for each run. All the
code of lanes is 9% of `trunked` and 6% of `both-ways`. By count, lanes of 256 bytes would save 16 of a visit's cache lines, which is about 1%.

## Where the time is

**A thread costs 0.13 of a core whatever its load.** With 6, 12, 24 and 48 cranes of `trunked` on one thread, a message took
16.8, 12.0, 9.0 and 7.6 µs. That is 6.3 µs at the margin, and the rest is the cold start of each turn. Our wrong guess was that
the instructions for each record mattered. Longer turns and fuller threads do, and they were most of the prototype's gain too.

| share of the sender, from a profile of the first design | `trunked`, 9.2 µs | `both-ways`, 13.7 µs |
| --- | --- | --- |
| the kernel | 19% | 24% |
| seals and tags | 12% | 9% |
| coding, copies and packing | 13% | 14% |
| the ring, admission, lanes, runs and their account | 20% | 12% |
| the rest: reports, ticks, clocks, the turn, and in `both-ways` the commands and hop receipts | 36% | 41% |

**The roofline.** After the cut a message moves about 185 cache lines of bytes: 20 from the ring, 20 into the window, 48 of old
symbols for repairs, 48 into the outbox and 48 in the kernel (calculated). At 7 ns for a line that is 1.3 µs. With the seal, the tags and
the kernel's sends, the floor is near the prototype's 2.55 µs.

**A crane's sends are few already.** With the fibre cut it makes 745 in a second: 480 for frames, 147 for control messages that must
leave at once, and about 110 small ones. Most of those seem to be the dead path's retries, at one send each for every tick.
