# A relay's flows, and sums in place of a window

## The problem

The aims were 500,000 packets a second on one thread, at windows of 64 and 256, and a share of the port's time that allows 0.60 over all roles. **Both were missed.**
The product has the flows, and open sums that [only stand in for a stored window](#open-sums-that-keep-the-times). The running sums and the first open sums are gone.

All figures are from four cores of a busy Xeon virtual machine, where a bare forward took 3.2 to 4.3 µs, against 2.5 when it is idle. Builds ran by turns under one lab, with the same ends.
In the lab, the relays' time is first divided by the proxies' in the same run.

A profile of `250-cranes-both-ways` was flat: 47% in the kernel, and no line of ours over 1% but the tags. The cranes' datagrams interleave, so a run was about two records. Each run paid for five look-ups in hash tables and for its plan.
In `bench relay`, a quarter of the time went to storing the window and reading it again.

## What each step gains

| step | `both-ways`, 24 cranes, two seeds | `bench relay`, 250,000 packets a second, ns for each: window 64; 256 | MiB |
| --- | --- | --- | --- |
| before | 1 | 2,414, 2,430; 3,553, 3,654, with up to 38% of the recoding shed | 20; 43 |
| [the AEGIS kernel](cipher.md#a-kernel-of-our-own) | 0.98, 0.98 | | |
| and **flows** | 0.91, 0.90 | | |
| and running sums over a stored window | | 2,351, 2,625; 2,749, 3,087 | 22; 51 |
| or **open sums,** with no stored window | | 2,099, 2,326; 2,806, 2,894 | 13; 20 |

At 500,000 packets a second and a window of 64, one thread dropped 16% before. With open sums it dropped 0.06%, but it was full, and shed nearly three quarters of its recoding (one run each).
In `-trunked` and `-edge`, three pairs of runs beside another build gave 1.02, 0.96 and 0.94, which is too noisy to use. `250-cranes.toml --streams 128` was not run.

**Flows** (`entry/forward.rs`) replace runs. A flow is one stream's sources and repairs in one trunk. It keeps the author, the receiver, the token's limits and the plan, until a report, a new controller, a sweep or an overload. No batch has to be sorted, and
a single packet gains as much as a frame. A standby's records and urgent ones under overload are still decided one by one. Sorting each batch by connection was not built: a prototype of that gained 0.92, and needed a second path for all unusual records.

**Running sums** were a cache over the stored window, from 64 sources on. They change no equation and no time of sending, since a source is subtracted again when it leaves. They replace the partial sums of `recode = { all = N }`,
whose time they keep. They halve the codec's time at a window of 256, for a sixth more memory. The table's row is from when they began at 16 sources.

**Open sums** ("Begin a relay's dense combinations a window before they leave") turn the dense repair round. It used to leave with the packet that earned it, and cover the window before that. It now begins there, and leaves one window later: with a frame if the next might be too late, or else by a timer.
A loss is covered by as many repairs as before. Repairs that bring new symbols are still held, and added when a sum leaves. A stream's first window after a pause has fewer repairs than before, and its last has more.

| simulator, 3 streams for 24 s, means of 23 or 24 fresh seeds: before; after | missed | the 5G relay's recoded packets | that path's useful repairs | its late ones |
| --- | --- | --- | --- | --- |
| `thin-backhaul` | 1.5; 1.6 | 58,257; 58,208 | 4,552; 4,543 | 123; 65 |
| `fibre-cut` | 5.5; 4.0 | 18,356; 18,295 | 5,578; 5,601 | 150; 22 |
| `short-fades` | 32.5; 32.7 | 49,131; 49,092 | 2,702; 2,702 | 34; 24 |

The bytes on the wire were the same to three decimals, and the median delay within 0.1 ms.

## Open sums that keep the times

The first open sums had waited for `after_two_seconds_of_rain…`, whose 99.5% fitted its 20 seeds: 240 others give 99.44% with or without them. That test now compares 120 seeds with a record.
But **the scenario files, which had not been played, refused them.** A sum that leaves by its timer fills the pauses of a congested hop, and a stream's first window has no repairs.

| | 0.3.0 | the first open sums |
| --- | --- | --- |
| `S7-video-is-paced-at-the-links-rate`, bytes on the wire | 1,509 | 1,646, with half the misses on one seed |
| `S7-limit-ends-soon-after-healing`, the sender's bytes | 1,534 | 2,099 |
| `LH1-first-spell-of-jitter`, missed on its seed | 128 | 248 |

**The wrong guess** was that equal means on three steady scenarios made the two designs alike.

Now a dense combination leaves with the packet that earns it, as in 0.3.0. That packet also begins a sum, for the packet that will earn one a window later. While the oldest sum lacks over a quarter of the window, the sources are stored too,
and whichever reaches further back is used. So a steady stream is not stored, and a new or uneven one has 0.3.0's equations. A stream with sparse repairs or receipts is stored anyway, and has no sums. The relay needs no timer for them.

A stream's sums also lie in one ring of memory, and the kernel fetches two ahead. In a loop over 250 streams with nothing else, on a busy machine, the ring took 17% off a window of 256 (medians of seven), and the fetching 15% off its kernel (one profile). Neither showed at 64.
Earlier prefetching had probably failed because each sum lay on a page of its own.

`hawser bench relay --threads 1`, at 500,000 packets a second, three runs of 3 s by turns on an idle AMD EPYC virtual machine. A bare forward takes 5.5 to 7.4 µs there, over twice the idle Xeon's. The usual recoding is 75,000 a second.

| | window 64: dropped, %; recoded, thousands | window 256 |
| --- | --- | --- |
| running sums | 5.4, 13.6, 2.8; 11, 24, 14 | 4.5, 1.0, 0.5; 1, 3, 7 |
| the first open sums | 0, 0, 0.09; 51, 47, 47 | 1.4, 0, 0.8; 12, 23, 15 |
| *another hour, with the urgent socket:* running sums | 1.0, 0, 2.3; 12, 17, 11 | 24.9, 0.02, 3.7; 4, 4, 4 |
| **the product** | 4.0, 1.0, 0.003; 21, 38, 60 | 7.2, 0, 0; 19, 35, 35 |

So the bar is still missed: the thread is full, and sheds a fifth to three quarters of its recoding. At a window of 256 its memory fell from 90 to 46 MiB.
A draft also stored sources while the relay was late. That kept it late, and it recoded no more than with the running sums. Now only sums that are old enough leave for a window after that.

## What failed

- **Running sums gained nothing at a window of 64.** **The wrong guess** was that only the count of fetched symbols mattered. One long read of a window takes 62 ns a symbol. Three short passes, each behind a few dependent misses, take three times that.
- **Prefetching in the kernel of the sums:** one or two sums ahead, all at once, and a block of 20 vectors in place of 10. None showed through a noise of a fifth.
- Adding each frame to those running sums at once, and not in batches of about 20 sources, took a third longer.

## Where the time goes

Per cent of the relay's time. The first is `both-ways` with flows, and the second `bench relay` on a full thread with open sums.

| | port | bench | floor |
| --- | --- | --- | --- |
| the kernel | 53 | 43 | the same, with UDP sockets |
| tags, in and out | 6 | 9 | half, with two at once |
| copying into the outbox | 3 | 4 | the same |
| packing, and the arguments of the system calls | 10 | 8 | a third |
| reading, opening, look-ups and decisions | 25 | 21 | a third |
| recoding | 0 | 15 | two thirds |
| clocks and sleeping | 3 | under 2 | |

The shares are sums over functions and files, and good to a few points. So with these sockets the port's floor is about 0.65 of the old time.

## Not built

- **Longer turns for video,** now that commands have a socket of their own. A turn's fixed cost is about a tenth of a relay's time at 250 cranes (estimated), so twice the length would save a twentieth. The centre's long turns have taken most of the delay that video may gain.
- **Less work for each datagram.** A profile of 24 cranes has nothing over 3% but the loop itself (10%, mostly misses of the cache), the kernel's two copies (10%), the tags (7%) and the kernel's control messages (5%).
- **Recoding everything on one thread.** A dense combination of 256 takes 2 µs of GFNI alone.
  A code with a product of eight sparse filters, each with random factors, would take eight terms a packet and have a rank of 255. It needs other coefficients on the wire, and its rank on scattered losses was not examined.
- **Fewer runs.** The relays make about 610 sends a second for each crane of `both-ways`, and 270 in `video-up`. So over half are for the commands. Only the ends can send fewer.
- A tag towards a client that leaves out the padding, and so needs no copy: about 2%.
