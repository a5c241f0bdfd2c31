# The library: adapters, handles and the C structures

## The problem

An adapter was one stream, and each had its own descriptors: eight for a peer of six streams. `add_peer` failed at the 127th peer under the usual limit of
1,024, and a tunnel's one device did not fit at all. A message borrowed its receiver, so a binding had to copy it and drop it before the application saw it. A sender
that lost 3,022 of 4,000 messages in a thin path was told nothing. Every new field would have broken the C ABI.

## One adapter for each worker

| option | outcome |
| --- | --- |
| The adapter may send to any stream at any time | Not built. A connection must have all its streams' messages before it transmits, or priority is lost, and it should transmit while its windows are in the cache. Each adapter would have had to keep that order itself. |
| **Two steps:** the adapter names the streams that have messages, and the worker feeds them by connection | Chosen. A socket for one stream skips the first step, so a gateway does what it did before. |
| One egress socket for a worker's gateways | Not built. `sendmmsg` saves 90 of 1,130 ns over `sendto`. Streams would share a send buffer, and "port unreachable" could no longer be told apart without reading the error queue. |

A stream's socket is now opened on the worker, so the engine needs no closures, and a `Peer` can add a stream. The gateway grows its table of descriptors
before it has threads, since a later growth stops the caller for milliseconds.

The egress asked the kernel for a pending error after every batch. The next send reveals that error anyway, so it now asks only before a pause.

`250-cranes.toml --streams 50 --seconds 12`, five alternating runs on a quiet EPYC, in µs for each message. The relays did not change, and show the noise.

| | sender | receiver | relays | receiver / relays |
| --- | --- | --- | --- | --- |
| before, 0c247eb | 25.5 (24.6 to 25.8) | 20.4 (19.7 to 20.7) | 23.9 | 0.855 to 0.863 |
| after, da166e0 | 25.5 (24.7 to 26.0) | 19.9 (19.4 to 20.8) | 23.7 | 0.842 to 0.856 |

So the sender costs the same, and the receiver perhaps 1% less.

## Events

Events stay with their stream, and a queue only lists the streams that have any. One queue of events for each worker, as first planned, would have let one
stream's flood expire the messages of the others. It would also have needed its own bounds, and its own way to turn old messages into losses. With lists, a queue for a stream, a peer
or the endpoint is the same object, and a reader can change without losing an event. Waiting uses `event-listener`, so it needs no descriptor and works on any async runtime.

One process holds 4,000 peers of six streams on one port, and their 4,000 other ends, with under 100 descriptors (`tests/many_peers.rs`).
**A wrong guess:** that test first had a deadline of 20 s, to be safe on a busy machine. But a connection stays busy for a whole deadline after each message, so all 8,000 ticked
every 20 ms, a socket overflowed, and a message was lost. A long deadline is not free.

Only a message that is refused at the door counts as *shed*, because only that is a certain loss. A source that expires in one path's queue may still arrive by another.

`Message::valid_until` is an `Instant`. That type hides its value, so each conversion reads the clock in both ways, in the order that errs towards "older".

## C

Structures that the caller provides start with their size, with the rule of Linux's `clone3`. An event is allocated by the library, which makes it both owned and able to grow.
C names a peer by its string and has no handle for it: that is one object less to free, and a look-up is cheap.

## Out of order, and steady

Both are choices of the receiver, and change nothing on the wire. An unordered stream keeps the ordered cursor, which alone declares losses, and a second reader delivers what is behind a hole. So every
number has the same outcome in both modes, which a test checks on 2,000 random scripts. A table of delivered numbers keeps "exactly once" even against a sender that repeats them.

A steady latency could have been simply the deadline less 2 ms. Then every message would depend on a wake-up within 1.5 ms. It is a setting of its own, and a message that comes after it
is still delivered until the deadline, so the 99.9% is not touched. In virtual time, frames every 4 ms at 55 ms through a fibre cut of 4 s (`adversity/steady.rs`, four seeds):

| p99, ms | from the median latency | from the frame before |
| --- | --- | --- |
| ordered | 33 to 34 | 4 to 14 |
| steady | 0.16 | 0.02 |
| steady, with no `min_delay` | 0.5 to 0.9 | 0.02 |

The last row is the clock bound, which loosens by 0.2 ms a second while the fibre is cut. After a cut of over ten seconds it would be above 2 ms.

## Two-way UDP

A client could have been named on the wire by its address, with no table. Then a peer could send datagrams to any address of this host's network. So there are flows with ids, which count up from a
random number: with small ids from zero, a reply from before a restart would have reached another client. The pair's streams have other names than the entry, so an end that is
configured as one-way refuses them and never delivers an id as data.

## Python

The obvious binding waits for a message with the interpreter's lock released. But taking the lock again can take any time, and it would come after the last check of the clock. So the native part never
waits for a message: Python polls a descriptor, and takes the event with the lock held. That also gives signals and asyncio for free.

The second check cannot follow the message object's life, as it does in Rust. A `for` loop keeps the last message in its variable until the next one comes, so every message before a pause would
be reported late. The receiver makes the check when the next event is asked for.
