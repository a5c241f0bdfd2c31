# What a crane costs, and what made it cheaper

## The problem

A message cost 22 to 33 µs across sender, relays and receiver, and the lab's proxies as much again as two of those. A
profile of 50 cranes had no hot spot. System calls took about half of the sender, a third of the receiver and two thirds of a relay or
a proxy, and most of that is a price for each piece handed to the kernel, not for each byte. So the question was why the
pieces were so small.

A console sends 440 times a second: 240 frames and 200 control messages. But a link of 45 Mbit/s hands a frame on one
datagram at a time, 224 µs apart. With turns of 250 µs, the proxies, the relays and the receiver each kept up with the link
and sent every datagram alone.

Unless it says otherwise, a figure here is from `250-cranes.toml` with fewer streams, on twelve cores of a busy Xeon virtual
machine, one run each. They are good to about a tenth. More runs are in `docs/performance.md`.

## Longer turns, but only for a busy thread

| 50 cranes, two threads for each end | sender | relays | receiver | sum, µs | proxies, cores | p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| turns of 250 µs | 10.1 | 13.3 | 9.2 | 32.6 | 2.24 | 10.3 |
| ends 1 ms, relays 700 µs, proxies 750 µs | 8.8 | 7.6 | 7.1 | 23.5 | 1.63 | 12.2 |

The second row also has the next section's change, and half as many relay threads. Some of its gain is the proxies' doing,
since they now hand over runs, and so is some of its 1.9 ms.

The first rule (c8eeaf9) stretched a turn until the thread was idle for seven eighths of it. That would have stretched
ordinary runs too, and `everyday.toml` allows a median of 12 ms. Now a turn stretches only once the thread is busy for over a
quarter of the time, and an endpoint has a thread for each 8 streams, not 16, for as long as it has cores. So delay is
traded for CPU only when threads are short. `everyday.toml` has a median of 10.2 ms in the lab.

A pause never makes a timer over 500 µs late, because a last repair leaves 1.5 ms before it would be useless, and a receiver
gives up on a hole 1.5 ms before that would cost the next message.

## Repairs that leave together

A frame's late repairs were due one at a time, each with a wake-up and a send of its own. Now, when a path is sending
anyway, the repairs that are nearly due go with it. In the simulator, for each message:

| how early | runs, everyday | after a cut | times served, everyday | after a cut | long fades: missed, at wire ratio |
| --- | --- | --- | --- | --- | --- |
| not at all | 1.26 | 1.13 | 0.78 | 0.69 | 0.056% at 2.94 |
| 1 ms | 1.11 | 1.02 | 0.50 | 0.48 | |
| **2 ms, or an eighth of the horizon** | 1.03 | 0.96 | 0.41 | 0.40 | 0.052% at 2.93 |
| 3 ms, or a fifth | 0.98 | 0.96 | 0.38 | 0.38 | 0.054% at 2.93 |

The guess was that this would cost misses, since it takes a little from the repairs' spread in time. Over three seeds it
cost none that could be seen. The floor is 0.66 runs, one for each send on each path, plus 0.09 for heartbeats and statuses.

## The proxies

A proxy read each socket twice as often as its hop's delay needs, and each queue kept spare buffers of its own, which had
left the cache by the time that they were used. Mending both took 100 cranes from 3.73 and 3.32 cores to 3.49 and 3.33,
which is hardly outside the noise. Letting datagrams leave up to 1.5 or 3 ms late gave 3.1 and 2.8 cores, and made the
relays and receivers look cheaper too. On a 32-processor EPYC, 3 ms did not get 250 cranes through either: 51% on time, against 42 to 55%.

## The first second

On that machine, most of what 125 or 175 cranes miss is in their first second. glibc grows a thread's heap a page at a time, with a
call that locks the whole address space. With `MALLOC_TOP_PAD_` at 8 MB, one run of 250 missed 94,000 in its first second, where runs
without it missed 360,000 to 430,000. The program now sets that itself, to 32 MiB.

## An overloaded receiver: not solved

The receiver's threads were confined to one core, which keeps up with 80 cranes, and given 110.

| what it drops once a socket has not been emptied for 100 ms | on time | losses reported over 100 ms late |
| --- | --- | --- |
| nothing | 11% | 258,032 |
| all that has waited 5 ms (929dbda) | 13%, 24%, 21% | 9,105, 5,778, 11,752 |
| data only, the newest streams first, after 5 to 25 ms (a35b484) | 17%, 16%, 26% | none in the two runs where that was read |
| **data only, after 5 ms** | 39%, 37% | none, and 214 |

The guess was that what one path dropped the others would make up. But the sender sees a queue and losses on every path, takes
that for congestion, and cuts its rates; with shedding, the wire ratio fell as low as 1.5. Seniority was meant to keep some streams whole,
and the oldest got only 62%. What would work is probably to refuse whole streams, and to remember which.

## Tried, or weighed, and left

- **Huge pages for the heap** (`glibc.malloc.hugetlb=1`): 24.6 µs against 24.1 and 23.6. The stalls are on cache misses.
- **Padding sources to a repair's length**, so that both go in one run. Not built: a padded source is longer than the
  repairs that name it, so the relay and the receiver would have to trim it, and under 0.3 runs a message are left to gain.
- **Skipping the tag of data that brings nothing new.** Not built: all the tags together are about a fifth of a receiver, and
  the count of authentic datagrams is what keeps a lying relay from making its path look well.
- **Fewer heartbeats and reports.** Not built: by count they are about a tenth of a busy stream's sends, and they set how soon
  a cut is noticed. For an idle stream they are all of the cost, which is unchanged.

## Afterwards

Stretching turns from a quarter busy cost too much at light load: `frontier/everyday` had a median of 11.7 to 12.3 ms on real processes, against the
baseline's 10.4 and a limit of 12, and failed one run in three. Turns now stretch from half busy. The figures above are from before that.

## What stands between version 3 and the skeleton

With trunks and 64 cranes, a message costs about 0.58 of what it costs in 0.1.0. **With 250 cranes it is 0.95**, and [that rise](../runs/bars-of-0.2.md#processor-time) is not explained here. The bar is 0.43, and the skeleton has about 0.3. No function of ours takes over 7% of a role. The kernel has a third of a sender, 44% of a receiver
and most of a relay. The rest is mostly waiting for memory: a thread's 32 cranes keep about 10 MB of symbols, which push the connections' state out of the cache between two packets.

These are all the ways that we could name. Unless noted, each is the median of four pairs of runs of `250-cranes-trunked` with 64 cranes. The two of a pair ran at the same time on a Xeon, on eight cores each, and changed
places in turn. Equal programs differ by under 1% in that way.

| change | all roles' time | kept |
| --- | --- | --- |
| AEGIS-128X2 in place of AES-GCM (e6bd17c); 128X4; 128L | 0.96; 0.98; 0.98 | no: too little for a less proven cipher in a crane |
| Profile-guided optimisation | 0.96 | no: the build would need a run of the lab and a matching LLVM |
| Turns that stretch from a quarter busy, and not from half | 0.94 | no: the median delay rises by 0.9 ms more, past the 1.5 ms allowed |
| No check of a repair's tag, and no first decryption of a source | 0.97 | no: it is unsafe, and only shows the most that fewer passes could gain |
| One scratch buffer for each thread in place of two for each stream, and no zeroing of a new symbol | 1.00 | no |
| No reading of the clock for each packet | 1.00 | no |
| Jumbo frames on the trunk (on an EPYC) | 0.98 | a setting |
| A connected socket at the gateway; fat LTO; prefetching (on an EPYC) | 1.00 | no |
| Huge pages (on an EPYC) | 0.87 to 0.96 | no: stalls of 20 to 100 ms |

The first four together would give about 0.49. **A wrong guess:** the profile gave AES-GCM 15% of a sender, and we expected AEGIS to save two thirds of that. It saved a third, since much of that time is the first read of the bytes.

We did not build `io_uring`, `AF_XDP` or shared memory. The review measured no gain from the first, and none from the second unless the cranes send. The bar is for UDP gateways.
What would help is fewer datagrams, since most of the cost follows their number. `--policy lean` does that while all paths are up.
