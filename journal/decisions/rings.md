# Rings in shared memory

**The problem.** With UDP gateways, each message costs the kernel a send and a read at both ends of each application: about 1.5 µs of the sender's 11.1, 2.1 of the receiver's 11.4, and 3.3 of the applications' 4.8.
A trial with bare rings gave 0.90 of the transport's time. A gateway also cannot keep other users out, or tell what its application has taken. [The manual](../../docs/rings.md) has the result.

All times are from a shared EPYC virtual machine whose other cores were busy. Single runs differ by a tenth, so compare within a table.

## What it gains

`hawser lab 250-cranes-trunked.toml --streams 64`, with the cut after 3 s, by turns. Each cell is µs for each message, as the median of two or three runs.

| code | interface | sender | relays | receiver | applications and checker | proxies |
| --- | --- | --- | --- | --- | --- | --- |
| before the new data plane | UDP | 11.5 | 8.0 | 11.5 | 4.8 | 11.8 |
| | rings | 10.9 | 8.3 | 10.1 | 3.6 | 12.2 |
| with lanes, longer turns and AEGIS | UDP | 10.1 | 7.4 | 10.8 | 4.9 | 13.1 |
| | rings | 9.2 | 7.5 | 9.1 | 3.3 | 13.1 |

So rings by themselves take about 0.9 µs from the sender, 1.6 from the receiver and 1.6 from the applications. No work is only moved. At 100 short messages a second they gain nothing in the transport, whose cost is then in its ticks.

**The aim of 2 µs for the load is missed.** By its profile about 1.2 µs are the library's, 0.8 the checker's and the traffic's, 0.5 the clocks', and 0.4 or more the two threads' sleeps.
In the services, the ring's own code takes 0.35 µs at the sender and 0.3 at the receiver, and waking the reader 0.2. The 64 sending applications made 63 system calls a second for 128,000 messages.
A stream's rings take 16 to 50 KiB at an end, which both processes count as resident. A socket's buffers were in neither's count.

## Each interface

`scripts/time-interfaces BYTES BURST`: one stream on one direct path, with a burst in each millisecond. One run of a second for each cell, in µs for each message: sending program, receiving program; both services. The library has no service.

| interface | from | 64 B, 10 a ms | 1,200 B, 10 a ms | 60,000 B, 1 a ms |
| --- | --- | --- | --- | --- |
| UDP | C | 6.8, 1.2; 10.1 | 6.0, 1.1; 10.3 | 35, 15; 399 |
| | Python | 8.3, 1.6; 8.8 | 8.2, 2.0; 11.6 | 30, 22; 333 |
| | GStreamer | 29.6, 4.1; 11.5 | 30.6, 4.6; 14.6 | 65, 18; 381 |
| rings | Rust | 3.2, 1.3; 10.4 | 3.4, 1.7; 12.4 | 29, 11; 304 |
| | C | 2.9, 2.1; 11.9 | 3.2, 2.0; 12.3 | 29, 12; 267 |
| | Python | 4.2, 7.5; 11.6 | 4.4, 9.4; 13.1 | 36, 37; 292 |
| | GStreamer | 25.4, 3.4; 8.8 | 27.0, 3.7; 10.2 | 70, 26; 375 |
| library | Rust | 8.7, 6.7 | 10.3, 8.2 | 278, 159 |
| | C | 9.2, 7.5 | 11.1, 8.8 | 276, 181 |
| | Python | 15.2, 12.8 | 12.6, 15.5 | 258, 160 |
| | GStreamer | 31.6, 10.8 | 42.9, 15.1 | 269, 173 |

With one stream every process sleeps between two bursts, and a sleep costs about 25 µs here. That hides the rings' gain in the services, but for long messages. GStreamer's source waits for the clock before each buffer, whatever its sink.
The UDP receivers read bare datagrams, and check nothing. **The worst gap is Python's receiver,** through a ring or the library alike: it builds an event of eight fields for each message, and waits on a descriptor. That is not mended.

## The choices

| question | chosen | and not |
| --- | --- | --- |
| the interface | the library's handles, with another source of events | a client of its own: each binding would need it too, and the rules for expiry, corrections and slow readers would be written twice |
| who reads the ring | the application's thread, one message just before its return | a thread that plays the worker: one more copy and wake-up. It remains only to wake a descriptor or a future |
| waking | one bell for all of a program's streams, armed only while its reader sleeps | an eventfd for each stream: a call for each frame. And a service must never write an eventfd that its client can make block, so it wakes by futex |
| the hand-over | the program's release of the record, which comes before its last look at the clock | publication: a stopped program's messages would be confirmed. Now a record that is unreleased at its deadline is surely lost, so the service can log it |
| what a dead reader missed | a private list in the service | reading the ring back, which the reader may have written |
| a message into the protocol | one copy to a buffer that stays in the cache: 43 ns, with the first miss | sealing from the ring: a slice of memory that another process changes is not sound in Rust, and a cipher may read twice |
| who may attach | a user for each stream, as the kernel names it | the socket's file mode, which would let a viewer send commands. The price is `PrivateUsers` in the endpoint's unit, with which every other user is `nobody` |
| memory | an empty ring starts again at its first byte | a ring that goes round: each would keep 1 MiB resident, and never be in the cache |

The library's own send queue is now the same ring, and the same code feeds a stream from both. Its receive queue stays: there the oldest message gives way to the newest, which a writer cannot do to a ring that it does not trust.
`BatchQueue` stays too, since it has many writers.

A correction of the clock bound that comes after a program has ended names none of that program's messages, as with the library.

Two weaknesses are known from reading alone, and were not tried. An allowed user can keep the service's sessions busy with requests, which nothing paces. And one that never reads its answers can
keep descriptors in flight up to the service's limit on open files, so that other programs cannot attach meanwhile. Neither takes a worker's thread, but the first competes for its core.

## What did not gain

These are in the commit "Try spaced wake-ups, deeper prefetching and streaming stores in rings" (3ff83021). Each is one profile of `250-cranes-video-up --streams 64`, as a share of the receiver's other time.

| at the receiver | copying | ring | waking | the load, as a share of the proxies |
| --- | --- | --- | --- | --- |
| as it is: the writer prefetches two records | 8.6% | 5.2% | 2.9% | 0.25 |
| no prefetching by the writer | 8.9% | 4.6% | 3.5% | 0.27 |
| 8 KiB ahead | 9.1% | 4.9% | 3.8% | 0.25 |
| the same, and a new start only after 64 KiB | 9.2% | 5.3% | 3.5% | 0.26 |
| streaming stores | 8.9% | 5.8% | 3.3% | 0.27 |
| at least 300 µs between two wake-ups in a turn | 8.2% | 5.2% | 2.9% | 0.26 |

The wrong guess was that the receiver's copying was mostly stores to lines that the reader's core holds. It did not fall when the ring no longer used `memcpy` at all, so it is elsewhere.
