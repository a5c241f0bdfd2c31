# A receiver fetches its state one connection ahead

It follows [heads and deliveries](heads-and-deliveries.md). **The aim was to halve the way in, from the socket to the ring, and it is not met:** it takes about 0.7 of its time.
The centre of `250-cranes-both-ways` takes 0.83 of 73dcd05f's time on four cores, but only 0.92 and 0.95 at full size, in two sets of three runs (0.69 and 0.71 of 0.3.0, from 0.75). All these include [a sender's footprint](a-senders-cold-state.md), which serves its commands, and one for control packets.

## The problem

A profile by instruction gave over half of the way in to some thirty loads, each of which waited for the one before. A run has only 6.5 records and 2.1 new messages to pay for them, and a delivery five messages.

**A thread that has slept has lost its L2 and its TLB** on this virtual AMD EPYC. A chain through 1,000 lines takes 4 ns a line, and 14 to 19 ns after a sleep of 1 ms. With one line on each page, it takes 6 and 68.
So no layout keeps anything warm from one turn to the next. A line from memory takes 240 to 300 ns alone, and 2 to 6 ns among twenty that are fetched together.

## The design

Each connection has four kinds of `Footprint`: its stream, each path, its delivery with the adapter's state, and the place of its next symbols. All but the last are noted again only after 16 uses.
While one connection works, the next one's are fetched (`hawser-worker/src/endpoint/footprints.rs`). Nothing else changes, so every scenario plays as before.

## What each change gains

From `hawser lab` with 24 cranes on one thread with a core of its own, and the fibre cut. *Switched* means at random every 10 ms within one run, with the profile's samples fitted to the switches. That is good to 40 ns.
Other work shared the machine, so times of two runs differ by a tenth, and are compared only as ratios to a part that had not changed.

| kept | gain | how it was measured |
| --- | --- | --- |
| footprints, noted after each use | 9% of the way in | its share of the profile |
| noting the delivery's only now and then | 20 to 80 ns | switched |
| [huge pages](huge-pages.md) | 3% of the centre | two labs at once |
| [decrypting and authenticating in one pass](cipher.md#avx-512) | 86 ns | switched |
| no copy of a chain that is in order; a gateway's footprint | under the noise | profiles |

| not kept | gain | where |
| --- | --- | --- |
| Fetch eight connections at once, in place of one ahead | none | "Trial: fetch a run's and a delivery's state ahead…" |
| Fetch the next text's place; 8 KiB of the ring; the ring three records ahead | none | the same |
| Write the window with stores that bypass the cache | 100 ns, with no fence. Sound code needs one, and decoding then always waits for memory | the same |
| The program's code on huge pages | none, in four pairs | a preloaded library |
| Fetch a repair's symbols while its tag is checked | none | "Trial: fetch a repair's first symbols…" |
| Solve a burst's dense rows in one pass | 1,700 to 920 ns a symbol by itself, but only a tenth of the terms are in such rows | "Solve a burst's dense rows together" |
| Solve nothing before a run's end | about 45 ns, in one profile. It changes the counted work, which many tests in virtual time feel | "Solve only after a run…" |
| Ask the kernel about all gateways' sockets in one call | 1.2 of a question's 4.7 µs, and the answers would be older | a test program |

**A lead that is left.** In the simulator, nine in ten dense rows are solved for nothing. The packer puts a frame's short last source in a later datagram, so the frame's dense repair overtakes it by about 1 ms.
The receiver then reads 60 cold symbols, for one message in 25. It is about 2% of the centre, and the place to mend it is the sender's packing.

## Where the rest goes

In ns a message, from a profile of 45 s in which the whole thread took 6,140. The floors and the counts of lines are estimates, from warm timings and 3 ns for each cold line.

| | now | floor | what stands in the way |
| --- | --- | --- | --- |
| datagrams: tags and sorting | 250 | 100 | A message brings 2.3 datagrams. In a cut, the slow path's relay hears too late what the centre has, so it skips nothing |
| records: heads, windows, counters | 310 | 130 | 3.2 records, each with a SipHash |
| fetching, and noting it | 290 | 150 | About 70 lines for each run, and 110 for a delivery. A prefetch that misses the TLB holds up what follows, and shared memory has no huge pages |
| the cipher | 300 | 150 | Each update waits for the last. Two symbols at once would need a queue between a record's check and its use |
| decoding | 350 | 80 | Cold symbols, and the lead above |
| copies to the window and the ring | 200 | 120 | The ring's lines are the application's core's |
| the reassembler and the ring's accounts | 470 | 150 | Some twenty functions for each delivery |
| clocks | 85 | 30 | One reading for each run, to share the thread fairly |
| **together** | **2,280** | **910** | |
| the kernel's reading | about 300 | 200 | One copy of 2,940 bytes |

A UDP gateway adds about 3,000 ns, nearly all in the kernel. It sends once for every four messages, in about 6 µs, and asks for the socket's room before that, in 4.7 µs. Without that question, a loss would have no exact number.

## Wrong guesses

- *With its lines fetched, a run will cost nothing to begin.* A third of the misses' time came back in the prefetches.
- *What gains 17% on four cores will gain that at full size.* It gained a third to a half of that. With every core busy, a sibling thread probably fills the time that a miss leaves, so only less work counts.
- *Sampling is free.* At 12,000 samples a second the thread took a third longer. The table above is from 1,500, and the switched figures from 12,000.
- *The rows that are solved in a cut are sparse,* and then *they come in bursts.* Both trials were built before the rows were counted.
