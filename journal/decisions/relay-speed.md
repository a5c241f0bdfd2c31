# What a relay's time goes on

## The problem

A relay should take 500,000 packets a second for at most 1.5 times what a bare forwarder spends on each, and add at most a
millisecond. The first `hawser bench relay`, on a Xeon with GFNI, gave 1.4 times with 250 streams and 2.1 with 4,000. Recoding
every packet at window 256 took 5.9 cores when packets came in frames, and would have taken 12 when they came singly.

The guess was that coding and cache misses would be the cost. For default recoding it was wrong. With 4,000 streams `perf` gave:

| | share of the relay's time |
| --- | --- |
| sending, which on loopback includes delivery | 51% |
| receiving | 17% |
| sleeping and waking | 10% |
| tags, in and out | 7% |
| the rest of our code | 14% |
| of which mixing | 1% |

So the work went into making fewer sends and fewer wake-ups. The final figures are in `docs/performance.md`. Those here are single
runs on the Xeon, which was shared and varied by a tenth or more, unless they name the quiet EPYC.

## What was kept

**Mixes leave with what they follow.** The relay used to send a whole batch, then recode, then send again. Now it recodes as it
leaves each stream, so a mix can end the run that it follows. Forwarding waits for the batch's mixes, which did not show in the
delay (p99 0.34 ms either way).

**IPv4 datagrams need no id.** The kernel draws one for any datagram that it might fragment, from a table that all cores share:
3 to 4% of the time. Sockets now forbid fragments, until a send is refused as too long; from then on they allow them, as before.
That was checked by hand, with the benchmark on a loopback of MTU 1,200.

The two together are small: 3.5 µs to 3.1 with 250 streams. On the EPYC, 5.7–5.9 became 5.2–6.1, which is no clear gain.

**Longer turns** gave the most. With fixed turns on the EPYC, in µs for each packet, three runs each:

| turn | 250 streams | 4,000 streams | delay p50, p99, ms |
| --- | --- | --- | --- |
| 250 µs | 5.4, 6.1, 5.2 | 10.0, 9.2, 10.6 | 0.25, 0.44 |
| 500 µs | 4.6, 4.3, 4.2 | 8.7, 7.7, 8.9 | 0.42, 0.73 |
| 750 µs | | 8.3, 8.1, 8.1 | 0.46, 0.90 |

A relay's turn then stretched with its load, up to 600 µs. At 700 the p99 reached a millisecond. It now [follows the slack](wake-ups.md#turns-follow-the-slack), and that millisecond no longer holds.

**A batch is sorted by destination.** With packets 250 µs apart in each stream that took 5.1–5.2 µs to 4.8. Gathering a whole
turn before sorting was no cheaper (4.9) and added 0.1 ms, so it was never committed. The lab shows no gain from either, because
its proxy is every stream's destination.

**Several mixes in one pass**, for a relay that recodes everything. Singly arriving packets each fetched a whole window from the
third-level cache. Now 16 mixes of a window of 256 are begun together, over the part that all will share, and each is finished
with the 15 or so oldest and newest symbols. Every one still has its own seed and names the whole window, which a test checks.
That took 24 µs to 12.5. Gathering the ragged ends of terms in a register, and selecting sources by runs, came afterwards; the
final runs gave 9.4 to 14.4, against 27 to 29. It needs no new kernel. Default recoding does not use it: at 0.15 for each packet,
too much of the window changes between mixes.

## What failed

**Prefetching each batch's streams** (2799928, removed in 56b4a9d), with a cheaper hash. In the profile the stalls left the
functions that had them and turned up in others, and our code's share of the time went from 28.8% to 28.1%. On the EPYC it gave
10.0, 9.2 and 10.6 µs, against 11.5, 9.3 and 9.7 without. The AES keys, which are much of a stream's state, lie behind a pointer
that the library does not show.

**Huge pages** for the heap gave 5.8 µs with 4,000 streams, which is what it took without.

**Fewer threads.** Four took 6.8–7.2 µs on the EPYC where eight took 9.2–10.6, but they were nearly full, and the p99 was 5 to 25 ms.

**The benchmark's first load** had a process for each 125,000 packets a second. On the EPYC it could offer only 380,000 to 460,000
singly, which `in_pps` showed. It now has twice as many. The load was meant to be far cheaper than the relay, and is not: on
loopback it pays the same kernel for the same datagrams.

## With trunks

`docs/performance.md` has the figures for version 3.

**4,000 slow streams gained little from trunks.** They arrive in runs of four, but each packet still leaves alone. Two thirds of the time is in the kernel, which is
about one bare forward by itself. The rest is mostly cache misses on each stream's keys, attachments and recoding buffer. No function has more than 5%.

**One kernel for all the partial sums.** The relay that recodes everything called the kernel once for each sum. Three designs were timed, at window 256 among 31 streams,
on a busy Zen 5, in µs for each packet. The machine's noise was a factor of two, so only runs that followed each other compare.

| | GFNI | AVX2 |
| --- | --- | --- |
| one call for each sum | 4.2 to 8.0 | 15.3 |
| four sums in registers, sharing each load (never on main) | 4.1 to 7.0 | 11.0 |
| **a block of 24 terms is prepared once, and then added to every sum** | 3.4 to 5.3 | 6.7 to 7.8 |

With 16 registers, four sums leave room for only two vectors of each, and loading their tables cost what the shared work had saved: nine instructions for each product, as before.
The third design splits each byte into halves once, into the L1 cache, and a product then takes four. It fetches the next block meanwhile. In the whole relay on a
quiet Zen 3 the time for each packet fell from about 18 µs to 16.5 at window 256, and from 8.8 to 7.5 at 64. That is far less than the kernel's own gain: there the window comes from memory, and the
kernel is only half of the relay's time.

## Fewer sends, and what else was tried for 4,000 streams

With 4,000 streams on the Xeon, 43% of the relay's time is in `sendmmsg`. That is 2.1 µs a packet, or nearly one bare forward. Receiving is 7%, sleeping and waking about 8%, and our own code 43%. No function of ours has over 5%.

| | result |
| --- | --- |
| **A busy relay answers only every fifth hop report**, while nothing changes and other records flow; and **a frame to a crane is one run**, even if a repair then overtakes a short source | Kept. In `250-cranes-trunked` with 128 cranes the relays make 0.53 sends a message. 75f839d made 0.88 with 96, on another machine. With 4,000 streams, one pair of runs gave 2.71 cores against 2.95 |
| Prefetching each batch's connections, one level of pointers at a time (b442824, removed in eb6b042) | No gain, as the first time. Its figures were not kept |
| Huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 3.31, 3.20, 2.76, 2.92 and 3.35 cores, against 3.51, 3.57, 3.36, 2.99 and 3.06 by turns. That is 6% less, within the noise, for up to 23 MiB more. Not built in |
| Four threads in place of eight | A fifth less, but the p99 passes a millisecond, and recoding everything needs the eight. The default stays |

A relay process has about 3 MiB of its own when idle. The 1.1 GB that 96 of them seemed to take was mostly the program's file, counted 96 times. The lab now also gives `private_mib`.

## Runs, and one send in a turn

The aim was 0.60 to 0.70 of a4f87b33's time in `250-cranes-trunked`. **It was missed: the relays take about 0.9,** 0.82 when the cranes send, and 0.75 without trunks. They took 0.85 before hop receipts and the shorter turns. These are from 64 cranes on ten cores of a busy Zen 5, with the fibre cut after 2 of 5 s, each divided by the proxies' time.

| by itself | the relays' time |
| --- | --- |
| [turns that follow the slack](wake-ups.md#turns-follow-the-slack) | 0.90; without trunks they and the rest gave 0.76 |
| [AEGIS](cipher.md) | 0.96 |
| **a run is admitted at once** (`relay/run.rs`), and a turn sends only at its end | 0.98 |
| prefetching a run's entry and its onward trunk, while its next tags are checked (9eed2852, "Prefetch a run's entry and its onward trunk while its tags are checked"; removed in 5a9c0d3e) | 0.98, within the noise |

The wrong guess was that the look-ups were the cost. Only a run's first record misses the cache, and that one still does. Prefetching has now failed three times, although the keys no longer lie behind a pointer.

| where a message's 7.9 µs go, under a profiler | µs | the floor |
| --- | --- | --- |
| the kernel: 0.48 runs sent, with their delivery on loopback | 3.3 | 2.0, for one run for each frame and path |
| the kernel: reading; sleeping and waking | 0.5; 0.5 | 0.5; 0.2 |
| keeping packets, and recoding them | 0.9 | |
| tags; copying | 0.4; 0.3 | 0.3; 0.1 |
| the rest of our code, mostly misses of the cache | 2.0 | 0.3 |

No function has over 5%. A crane gets about 1,055 runs a second from its three relays, of which 600 are frames. About 130 come from a second short datagram in one turn, which only padding on the radio could join to the first.
The rest are commands, control packets and repairs that leave between two frames. **So the next gain is in what the ends send, and when.** The kernel's allocations for control messages and for long lists of pieces are 0.05 µs together.

`hawser bench relay` at 500,000 packets a second, in cores, as single runs by turns with a4f87b33. The turns still went up to 2 ms.

| | a4f87b33 | now | added delay p99, ms |
| --- | --- | --- | --- |
| 250 streams | 1.90 | 1.50 | 0.6; 2.2 |
| recoding everything, window 64; 256 | 2.75; 3.21 | 1.61; 2.62 | 1.6; 2.6, and 1.5; 3.3 |
| 4,000 streams, twice. Both builds dropped 1 to 5% on the busy machine | 4.30, 4.79 | 4.77, 4.53 | |

## Once for each run

The relay's own code took 4.2 µs a message at 250 cranes, and the floor is about 1. **It now takes about 0.93 of that.** These are profiles of 64 cranes on ten cores of a busy Zen 5, in µs, one run each.

| | all | our code |
| --- | --- | --- |
| fc9a5e13 | 8.02 | 3.83 |
| a fifth [fewer runs](fewer-runs.md); the limits, the request and the plan once for each run (`relay/entry/forward.rs`); no second visit for a hop that is only measured; a link's fields for sending side by side | 7.70 | 3.76 |
| the forwarding inlined down to the packer, and the outbox fetched one record ahead | 7.38 | 3.56 |

The wrong guess was, once more, that the decisions for each record were the cost. Much of the time in those functions was at one load: a record's head was stored in bytes and read in words, and that read waited for the last record's copy into the cold outbox.
The fetching alone gained 1 to 4%, in two pairs of runs. What remains is one miss for each of the structures that a run touches: the entry, its ends, the token, the trunk, the packer's list, the hop's departures and the recoder.
One flat structure for all of them was not built.

**Taking the recoder's memory before a cut** (9297092d, "Let a relay decide once for each run, and split its entry") was removed again. At 64 cranes the relays then grew by 4 MiB at the cut and not by 9, but ended 4 MiB larger.
And a profile of 250 cranes has only about 45 ms more in page faults and the allocator at the cut, over all the relays' threads. So they hardly explain that second's misses.

## What is left

- **4,000 slow streams miss the bar**, at about 2.2 bare forwards. Each packet is its own trip through the stack, as it is for the bare forwarder, which is one thread that never sleeps and has everything in its cache.
  Not tried: buffering only the sources that the next recoded packet will use. Buffering is a tenth of the time, and about a third of it is wasted.
- **Recoding everything is at its bars, and not safely under them.** The field kernels are 27% of the time at window 64, and 53% at 256.
- **io_uring and AF_XDP were not tried.** The calls themselves are under 1% of the profile, so io_uring has nothing to save.
  AF_XDP would skip the stack, which is half of the cost, but loopback cannot show what it gains on a real card.
