# Lanes: the send path in cursors, plans and runs

## The problem

At a4f87b33 a message cost the sender 11 to 12 µs and about 13,700 instructions of logic. Each of its 2.8 records ranked all streams, asked a dozen queues,
worked out the path's limits again, and charged four pacers. Each visit ran the control plane too. The aim was 0.45 of that time with rings, and 4,500 instructions.
**Neither was reached by this work:** at 23725f07 the sender takes about 0.78, and its send path about 6,000 instructions.

## The design

| part | is | in |
| --- | --- | --- |
| ring | a stream's symbols, in order, each on a cache line | `hawser-codec/src/encoder.rs` |
| labels | 16 bytes for each symbol: its time, its size, and the paths that have sent it | `hawser-schedule/src/interleaving/labels.rs` |
| plan | integers for one stream and path, written from the allocation | `hawser-schedule/src/lane/plan.rs` |
| lane | 4 bytes for each symbol, with a bit for each of 14 branches, and a cursor for each branch | `hawser-schedule/src/lane/`, `interleaving/` |
| limits and credit | what a run needs of its path; the bytes that it may have | `hawser-proto/src/connection/path/outgoing.rs` |
| run | one stream's records at one instant. Pacers and fair queue are charged once for it | `stream/senders/packets.rs` |

- **Marks, and not cursors alone.** Cursors alone would work out a symbol's packets from its number and the plan at the time of sending. That loses the sparse credit, the choice of a path in a burst, and the
  spacing of a frame's repairs, all of which were tuned. A bit for each branch keeps them. Cursors alone were not built. The relay's sparse repairs use the same interleaver.
- **A hop's repair is a source.** `Lane::repeat` sets a symbol's bit again. Sources leave oldest first, so it goes before the new ones. A path that takes over catches up in the same way.
- **Fairness.** While several streams have packets due, a run ends after 200 µs of the path, or with its sources. So below 50 Mbit/s it is still decided for each packet.
- **A visit for data runs only the lanes,** and only those of the paths that have something due. The control plane has a timer of its own.

What changed on the wire: a plan's rate can be a tick old; the symbols that a path catches up with go before its waiting sources, and not after them; and a symbol in two delayed branches has one lead.

## What each step gained

64 cranes of `250-cranes-trunked` on ten cores, with the cut after 3 s. The machine's other cores were overloaded, and many runs had host stalls. Equal runs differ by 10%, or by 3% after
division by the other processes' time. So **the times are rough, and none is of 250 cranes.** Instructions are from callgrind on `hawser sim` with one crane. They count the functions of the send path by name,
without the packing of datagrams, and so are not the same measure as the 13,700.

| step | sender, over the other processes | instructions |
| --- | --- | --- |
| 944c5091, UDP | 0.29 to 0.30 | |
| lanes and runs (22d1d449), UDP; one run | 0.27 | 7,500 |
| visits for data, with structures fetched ahead (d6828db5), UDP | 0.26 to 0.27 | 7,200 |
| without that fetching; integer pacers, one pass over a shape, no batches for sparse repairs (86469dfd) | within the noise | |
| fewer passes in the packer (23725f07); the simulator's figures are the same to the last digit | not measured alone | 6,100 |

| at 23725f07, with the new turns and cipher, before the cheaper ticks | a4f87b33, µs | now, µs | ratio |
| --- | --- | --- | --- |
| 64 cranes; now with rings | 12.0 | 9.3 | 0.78 |
| one stream of 200 Mbit/s, UDP | 14.0, 14.9 | 10.3, 10.4 | 0.72 |
| 8 connections of 25 streams, UDP | 24.5, 27.1 | 19.8, 20.3 | 0.78 |
| 128 cranes with 100 short messages a second, UDP | 79 | 77 | 0.98 |

120 port days from seed 73000 miss 0.0006 ± 0.0003%, against 0.0004 ± 0.0003%, at wire ratios of 3.10 and 3.11. Lanes alone left the memory as it was: 41 against 42 MiB at 64 cranes, and 29 against 30 with short messages.
The code grew by about 950 lines with its tests, where less was asked for.

## Where each microsecond goes

At 23725f07, 64 cranes with rings. The floor is the review's roofline for a sender, 2.3 µs in all.

| | µs | floor | what is left |
| --- | --- | --- | --- |
| the send path's logic | 2.2 | | 0.9 follows the records, as one fast stream shows. The rest follows the visits, of which there are 0.3 for each message |
| all other logic: reports, ticks, the clock's check, the ring's reader, the worker | 3.3 | | this is from before a5f7740f, which makes ticks and reports cheaper |
| kernel | 2.0 | about 1 | 0.3 is sleeping. Reports are read, and each turn sends to three relays |
| seals and tags | 1.05 | 0.3 | two passes to seal, and two tags for each record |
| GF(256) | 0.6 | 0.3 | a dense repair reads the whole window, which is cold |
| copies | 0.4 | 0.2 | into the ring, which is cold, and once for each source into the datagrams |
| clocks | 0.1 | | |

No line of the send path has more than 0.1 µs. The largest group, 0.4 µs, is the way from a path to its trunk: `FirstHop`, `Pool` and `HopClient` are asked for each record.

## What failed, and wrong guesses

- **"Half of the time is cache misses, so fetch the structures ahead."** "Let a visit for data run only the lanes, and fetch its state ahead" (d6828db5) fetches about 130 lines for each visit. With its instructions
  patched to no-ops, three pairs of runs differed by about 0.2 µs, symbols included, and one pair had the other sign. A second try, which fetched paths and hops before the messages were read, gained 1, 3 and 6%.
  That did not pay for 150 lines in twelve files. Only symbols are still fetched ahead.
- **Four cranes are no warm cache.** They cost the send path as much as 64, which was first taken to show that misses do not matter. But such a thread sleeps more, and has more visits for each message.
  One fast stream is the fair test, and takes 0.9 µs against 2.2.
- **Huge pages** gained nothing in two pairs of runs, and cost 22 MiB.
- **S8's falling radio** went from 121 late reports to 154 on its own seed, above its ceiling, when lanes met the longer tally of H22. Over 120 other seeds the means were 0.5 and 0.4. With a5f7740f it has 48.
- **S9's twelve thin paths** did not move: a mean of 48 late reports over eight seeds, against 51.

## Not built

- **Timers that wait for the next frame.** A crane has about 700 visits a second, and by subtraction under 100 of them are for the lanes' timers.
- **Repairs encoded while their symbols are in the cache.** A dense repair could be kept as a running sum, but its oldest symbol is known only when it leaves.
- **One look-up of the trunk for each run,** and one entry in the list of sent packets for it. These are the next steps, worth up to 0.6 µs.
- **A set of due streams for each path.** With 25 streams, looking at every lane for each run takes 1 µs a message.
