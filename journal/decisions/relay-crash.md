# A relay that crashes or pauses

## The problem

The brief's third failure at scale. A relay comes back with an empty or a stale buffer, and emits duplicate or stale
combinations. They leave the decoder short of rank or, if the headers are sloppy, give wrong data. And since a relay
serves thousands of streams, it happens to all of them at once.

## The design

We made the relay's memory not matter, and so had nothing to recover.

| what could go wrong | why it does not |
| --- | --- |
| a stale mix is read against the wrong symbols | An equation names its symbols by absolute number, with its epoch's tag. It is as true a minute late as it was on time. |
| a mix joins two epochs | The window is dropped at the first datagram with another tag. Tags collide once in 65,536 epochs, and the next row covers that. |
| a mix is false all the same | What the decoder yields must open under the sender's seal before it is delivered or used again. |
| duplicates use up rank | A dependent equation is found on its coefficients, and dropped. Seeds are drawn afresh at each start. |
| an empty relay sends mixes of nothing | Only an arrival earns a recoded datagram, and the relay has no timer for them. |
| a woken relay floods its hop | What waited in the socket for longer than its stream's horizon is dropped on the kernel's timestamp. The rest may build 10 ms of queue at most. |
| the stream depended on the relay's mixes | The relay forwards first. Its mixes are extra, and the sender treats a silent path as cut. |
| the relay has forgotten its streams | An end knocks whenever its relay is silent for 45 ms. The relay works the keys out from the pass, in two round trips of the hop. |
| a recording takes a seat in the empty relay | Cookies are under a key drawn at start. |
| the relay stays dead | Both ends are already joined to the next relay of the pool. The epoch is between the ends, so it goes on. |

Two other ways were set aside on paper, and never built. Saving or replicating the window would preserve, at most, 50 ms of
data that has expired before any process can restart. A relay's generation number in each header would let a receiver refuse
stale mixes, but they are true, and now and then useful.

## Measured

All in virtual time: the tests at 4c2c2f8, and the scenarios at 2129e7e. The simulator gives a relay unlimited CPU, so none of this shows
how long a real one takes to admit thousands of streams together.

**Carrying again.** From the relay's return until it forwards a stream's data, for 16 streams; the range is over outages of 40 ms,
300 ms, 1.5 s and 6 s, one run each (`tests/adversity/relays.rs` in `hawser-sim`). The aim was half in 200 ms and all in a second.

| path | restarted: half | all | woken: half | all |
| --- | --- | --- | --- | --- |
| fibre | 20–75 ms | 20–80 ms | 5–60 ms | 5–80 ms |
| 5G, 5% loss | 60–105 | 115–795 | 5–45 | 5–145 |
| microwave, 10% loss | 80–140 | 315–540 | 5–80 | 10–245 |

The stragglers are on the lossy hops. We take them to be joins caught in a burst: with only knocks crossing, 20 datagrams last a long time.

**No flood.** Woken after 3 s to a full socket of 8,192 datagrams, a relay sent none of them on. After 30 or 100 ms it sent about 10 ms' worth of its hop.

**Leaving a dead relay** for the spare took 134 to 153 ms, over 37 streams on the three paths, and no epoch ended.

**Whole scenarios**, in `hawser sim`. `relay-crash` kills or pauses a path's only relay seven times in 30 s. `relay-pool` cuts the fibre and then
takes a relay from each of the other two paths in turn.

| scenario | streams | seeds | messages | missed | worst stream | longest gap | breaches | epochs lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `relay-crash` | 16 | 101–103 | 2.9 million | 0.004–0.005% | 0.022% | 53 ms | 0 | 0 |
| `relay-crash` | 250 | 101 | 15.0 million | 0.003% | 0.033% | 53 ms | 0 | 0 |
| `relay-pool` | 16 | 101–103 | 2.9 million | 0.007–0.033% | 0.17% | 40 ms | 0 | 0 |

A breach is a wrong, repeated, reordered, silently late or unreported message. No honest relay was shut out in any run.

## What it does not do

- With the fibre already cut, a relay's death is a second failure. For the 140 ms of the move, a stream is on one lossy path, and the worst streams
  of `relay-pool` miss more than the 0.1% that is promised for one failure. (With the dense windows of e1b9ffd they missed 0.40%, with gaps of 134 ms.)
- The slowest of 16 streams took 795 ms to return to a restarted relay. Among thousands, we would expect some to take over the second.
