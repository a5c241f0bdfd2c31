# The receiver checks heads, and delivers with no visit

It follows [the sorted batches](sorted-batches-and-runs-of-messages.md). **The aim was 2.2 µs a message for the way in, from 4.8, and it is not met:** it takes 3.5 on a Xeon.

## The problem

A profile of the centre in `250-cranes-both-ways` gave 4.8 of 10 µs to the way from the socket to the application's ring. A message brings 2.4 records, of which one is new.
Each copy was compared with a symbol that had left the cache, each repair was tagged in full, and a skipped packet was encoded again. Each run with news gave its connection a whole visit.

## The design

- **A tag begins with bytes that cover only the head:** the kind, the packet number, the stream, the size and the symbols that it names. A packet that adds nothing needs no more.
  One payload in 32 is checked too, and all of them for 64 s after a forgery (`SpotChecks`). The choice comes from the path's key, so it needs no entropy.
- **Shed and skipped packets pass the same check.** So no header is believed any more. `ShedPackets`, the replay window's list of excuses and the re-encoding are gone.
  A Skipped record is now one packet.
- **A connection that has only messages gets no visit** (`deliver.rs`). Its timer is set only if a hole or a receipt has moved it. The ring is looked at in the next visit, or after 25 ms.
- **A datagram that goes on from the last** needs no look-up, and those that the kernel has kept together share one envelope.
- One flush serves all the connections of a turn, so an application is woken once.

| options for a repair's tag | |
| --- | --- |
| believe the head unchecked, as the prototype did | A relay gets about 32 false samples of its path in each 64 s |
| 4 more bytes for the head | The bytes on the radios must not grow |
| **24 bits for the head and 40 for the rest** | A false head has one try in 64 s. After 64 wrong tags under a key, in place of 4,096, its repairs get only a relay's trust |

The cost: a sender parses each repair's head and makes one more SipHash, which did not show in its time. `late_repairs` is now an estimate for repairs that add nothing.

## The figures

At full size on an AMD EPYC of 32 cores, by turns, for 13 s with fresh seeds. These are 5e83d7c6 and f2c55da9, so they lack the shared envelope and the one flush. They include the removal of the old fetches.
No run had a breach. Senders, relays and applications were level. The machine was nearly full, so the misses show little.

| the centre, µs a message | before | after | ratio | missed, % |
| --- | --- | --- | --- | --- |
| `both-ways`, rings | 9.41, 9.51, 9.45 | 9.06, 8.97, 9.03 | 0.96 | 0.02, 0.31, 0.18; 0.35, 0.26, 0.01 |
| `both-ways`, UDP gateways | 13.02, 12.79, 12.89 | 12.04, 11.92, 12.04 | 0.93 | 3.6, 2.9, 1.2; 1.1, 0.10, 0.66 |
| `edge`, rings | 11.47, 11.36, 11.42 | 10.83, 10.69, 10.68 | 0.94 | 0.16, 0.07, 0.20; 0.05, 0.11, 0.05 |

With 32 cranes on six cores of a busy Xeon, before the cut, in ns a message. Each is the median of three profiles, split by their call stacks. The later two also have [long turns](turns-in-both-directions.md),
so the steps' own gains are not separated from those. The last column also has the [one pass](#what-failed).

| | 2fc88b2b | f2c55da9 | ddb18dd8 | floor |
| --- | --- | --- | --- | --- |
| trunks, with their tags | 700 | 520 | 480 | 200 |
| sorting, comparing copies, the old fetches | 730 | 240 | 240 | 50 |
| runs: tags, cipher, window, decoding | 1,880 | 1,670 | 1,650 | 700 |
| delivery and visits | 1,470 | 1,210 | 1,100 | 350 |
| together | 4,780 | 3,640 | 3,470 | 1,300 |

Reading a socket adds 100 to 200 ns outside the kernel. The floors are calculated, with 13 ns for each cold line that is fetched among others.

## Where the rest goes

| ns a message | what |
| --- | --- |
| 390 | A new symbol's 20 lines in the window. A thread's windows are 5 MB, so they are never in the cache |
| 330 | The cipher, with its SipHash |
| 400 | The state of connection, path and stream at the start of each run: about ten misses, one after another |
| 260 | The tags of datagrams and of heads |
| 330 | The ring's 20 lines, which the application's core has |
| 240 | The reassembler, the clock bound and the counters |
| 290 | What the connection's other visits do for its streams: looks at the ring, the recorder, hand-overs |

A UDP gateway adds about 2.4 µs: 1.3 in `sendmmsg`, and the rest in the question to the kernel before each send, the frames and the ledger.

## What failed

These are single profiles on the Xeon, good to about 100 ns.

| idea | gain, ns | where |
| --- | --- | --- |
| Remember the lines that a run and a delivery have touched, and fetch them all at the first record | 150 to 190, for 250 lines of code | "Fetch the lines that a connection's last run has touched" |
| Write the window with stores that bypass the cache | none | the same |
| Fetch only half of a new symbol's place, and nothing of the ring | -140 and -120 | the same |
| Decrypt and authenticate in one pass | none: 430 against 420. Its loads wait behind the window's fetches | ddb18dd8 |
| Huge pages for the whole heap | 270, but about 20 MiB for each process | `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` |
| Leave the padding out of a datagram's tag | under 50 by estimate. A flipped bit there would no longer be refused | not kept |

**Not built:** a state of a few lines for each path and stream in `hawser-plane`. The runs are still in `hawser-proto`. The remembered lines were a trial of what that could give, and it is a twentieth of the way in.

## Wrong guesses

- *Half of a delivery is the visit around it.* It was a fifth.
- *Heads alone will halve a run.* Without the old fetches, their time came back as misses in the run. And the window's stores then held up whatever was next read from memory that had just been written.
- *A Skipped record may be charged its own few bytes, since it shares a datagram.* The relay then recoded more on a full hop, and the bulk in `a_race_of_two_senders…` missed a quarter more. Why so few bytes matter there was not traced. It has its counted size.
