# A relay's flows, and sums in place of a window

## The problem

The aims were 500,000 packets a second on one thread, at windows of 64 and 256, and a share of the port's time that allows 0.60 over all roles. **Both were missed.**
The product has the flows and the running sums. The open sums are better, but [wait for one test](#why-the-open-sums-wait).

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

**Running sums** (`recoder/running_sums.rs`) are a cache over the stored window, from 64 sources on. They change no equation and no time of sending, since a source is subtracted again when it leaves. They replace the partial sums of `recode = { all = N }`,
whose time they keep. They halve the codec's time at a window of 256, for a sixth more memory. The table's row is from when they began at 16 sources.

**Open sums** ("Begin a relay's dense combinations a window before they leave") turn the dense repair round. It used to leave with the packet that earned it, and cover the window before that. It now begins there, and leaves one window later: with a frame if the next might be too late, or else by a timer.
A loss is covered by as many repairs as before. Repairs that bring new symbols are still held, and added when a sum leaves. A stream's first window after a pause has fewer repairs than before, and its last has more.

| simulator, 3 streams for 24 s, means of 23 or 24 fresh seeds: before; after | missed | the 5G relay's recoded packets | that path's useful repairs | its late ones |
| --- | --- | --- | --- | --- |
| `thin-backhaul` | 1.5; 1.6 | 58,257; 58,208 | 4,552; 4,543 | 123; 65 |
| `fibre-cut` | 5.5; 4.0 | 18,356; 18,295 | 5,578; 5,601 | 150; 22 |
| `short-fades` | 32.5; 32.7 | 49,131; 49,092 | 2,702; 2,702 | 34; 24 |

The bytes on the wire were the same to three decimals, and the median delay within 0.1 ms.

## Why the open sums wait

`after_two_seconds_of_rain_99_percent_of_the_frames_are_whole…` needs 9,552 whole frames of 9,600. It has 9,553 without them, and had 9,550 with them. Dropping a stream's sums when its sender stops asking gave 9,551.
The other 298 tests of `adversity` that were run passed before that last change. The test was not altered, and nothing more was tried, since a third try could only pass by luck. The comparison of the scenario files and the swarm have not run on them.

On 240 fresh seeds (5,000 to 5,239), 114,559 of 115,200 frames were whole with them, and 114,558 without. Both are under the test's 99.5%. So the limit fits its 20 seeds, and the test needs a replacement that someone else checks.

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

- **Not sending the centre what it has.** The present Skipped record would move work to the centre, which makes each skipped payload again to check its tag. It needs a repair whose tag can be checked without its payload, and one receipt for each trunk.
  By the shares above it could save a relay a seventh. After a cut of the fibre, a receipt would be too late for much of what the radios carry. Both are reasoned, and not measured.
- **Recoding everything on one thread.** A dense combination of 256 takes 2 µs of GFNI alone.
  A code with a product of eight sparse filters, each with random factors, would take eight terms a packet and have a rank of 255. It needs other coefficients on the wire, and its rank on scattered losses was not examined.
- **Fewer runs.** The relays make about 610 sends a second for each crane of `both-ways`, and 270 in `video-up`. So over half are for the commands. Only the ends can send fewer.
- A tag towards a client that leaves out the padding, and so needs no copy: about 2%.
