# A sender fetches its state in one batch, and that is not enough

**The problem.** The centre of `250-cranes-trunked` took 0.96 of 0.3.0's time, where the bar is 0.45. The cranes of `250-cranes-both-ways` took 0.97. **The bar is missed.**
At full size they now take 0.91 and 0.96 (17555e45, three runs), and that includes huge pages and the control plane's own prefetching.

## What a miss costs

On a busy EPYC virtual machine, at random places in 64 MB, after a sleep of 1 ms. Each cell has two runs.

| ns | pages of 4 KiB | huge pages |
| --- | --- | --- |
| a line whose address is in the last one | 500, 610 | 330, 340 |
| one of 64 lines that are prefetched together | 71, 75 | 31, 32 |
| a symbol of 1,280 bytes, on demand | 510, 610 | 340, 350 |
| one of 16 that are prefetched into the second cache, as before | 310, 410 | 260, 270 |
| the same into the first | 190, 240 | 140, 150 |

[The same idea gained nothing on a Xeon](sending-in-runs.md). There it followed the pointers while they were cold.

## The design

At the end of a frame's visit, a connection notes the addresses that it has touched, in a `Footprint`. They are warm then. The next turn prefetches that list while the connection before it is served, and follows no pointer.
A stale address costs one fetch. The list has about 90 ranges and 250 lines, and takes 2 KB for each connection that sends.

## What each step gains

Two runs of one build differed by up to a third. So one process changed between the variants every twelve turns, and counted its thread's time and messages for each. Equal variants then differ by about 1.5%.
All is `trunked` with 32 cranes, rings and the fibre cut, as the mean of two to four runs.

| change | the sender's time | kept |
| --- | --- | --- |
| **the footprint** | 0.91 | yes |
| prefetch into the first cache | 0.98 | yes |
| the start of each ring, when its bell is read | 0.99 | yes |
| the host's state too ("Fetch the host's state with a frame's") | 0.99 | no |
| a footprint without the seldom used parts of the connection | 1.00 | no |
| the footprint also for a visit by a timer | 0.99 | no |
| a run's first old symbols at its start: one, two or twelve of each branch | 0.98 and 1.01; 1.02; 0.99 | no |
| a ring's whole frame, when its bell is read | 1.01 | no |
| none of today's prefetches: of old symbols; of the outbox; of the window | 1.01; 1.01; 1.01 | they stay |
| send at 128 KB in place of 512 | 1.00 | no |
| turns of 1.3 ms, where the interval for reading now cuts them to 1.0 | 0.97 | no: [a sender's turn costs misses](misses-at-the-edge.md) |
| the hop's tags four at a time, with AVX-512 | 29 ns for 64 by itself, so 0.98 by calculation | no: a kernel must gain 3% |

Of those that lost, only the first is a commit. The others were switches of a few lines.

**Our wrong guess was that these gains carry over to a full machine.** With all 32 processors busy, a third of them is left. Probably each core then shares its pipeline and its memory with a sibling, which has already filled the waits. That is not proved.

## What the prototype has, and the product lacks

| its step | its gain | here |
| --- | --- | --- |
| recipes, and runs to the socket | 0.09 | The runs are in. Writing at the turn's end [gains nothing by itself](sending-in-runs.md), and the rest was its quicker tags, which are in |
| frames sealed from the ring, in pairs | 0.05 | To seal from shared memory is not sound. Pairs would save under 2% |
| plain loops, and the account by runs | 0.02 | in |
| hot fields, fetched for all visits | 0.02 | the footprint |
| reports held, all ticks in one turn, light ticks | 0.09 | They need an end that only sends, and [delay commands or the clock's check](calm-connections.md) |
| turns of 1.5 ms | 0.09 | in, at 1.0 to 1.25 ms |
| dense repairs together | 0.02 | tried before, with no gain |

So the product cannot reach 0.61 by copying it. That figure is also from a Xeon with spare cores.

## Where the time is

From a profile of 28,000 samples with the footprint, before huge pages. The run took 6.1 µs a message. The floors are from the table above and from warm kernels.

| | µs | floor | what stands in the way |
| --- | --- | --- | --- |
| reports, clocks, ticks, and the rest of the turn | 1.9 | | the control plane |
| the kernel: sending; sleeping and waking | 0.95; 0.4 | 0.75; 0.3 in the prototype | It zeroes and fills a page for each three datagrams, and on loopback does the receiver's first steps too |
| a seal and 3.4 long tags | 0.7 | 0.35 | 135 and 64 ns when they are warm. Here each also waits for its bytes |
| copies, coding and writing the records | 0.95 | 0.55 | 80 cold lines of symbols at 7 ns: 20 in the ring, 20 in the window, and about 40 for repairs |
| admission and lanes | 0.45 | | no line of them has 0.3% of the time |
| the ring, the footprint, and packing | 0.7 | 0.35 | 50 lines of state for each message |

With all paths up, dense repairs add 0.4 µs: each frame reads the whole window again.

**Not built.**

- *Flat lanes with one pacer.* All the lanes' code is 8%, and a footprint with a hundred lines fewer gained nothing.
- *One copy of each payload, which the kernel gathers.* The hop's tag covers the whole datagram, so each payload is read once for each path anyway. All our copies are 3.2%, and each more piece costs the kernel a check.
- *Open sums for dense repairs.* They would touch a third of the lines, which is about 3% with all paths up. They need 20 KB for each crane, and fix a repair's first symbol in advance.
- *Fewer sends at a crane.* In the first seconds after a cut, a fifth of them go to the dead path, and another quarter have one or two datagrams. Sending is 24% of a crane.
