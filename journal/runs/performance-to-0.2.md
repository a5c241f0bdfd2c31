# Every run of speed and misses up to 0.2.0

## Misses and bytes

With the fibre cut and each radio losing 5%, **in the simulator the 99.9% promise holds in bursts of 20 packets and in fades of up to 20 ms on
average, holds barely at 30 ms, and fails at 40.** It also fails if the radios fade together, and if they fade and have only 20 Mbit/s.
The tables are older than the fixes for slow streams and for long fades, which have newer figures.
On real processes, single runs in fades of 10 and 20 ms have missed more than 0.1%: see the known limits.

At c538f867, `scripts/draw-performance` still redrew this section, with its models, from fresh seeds, in about an hour of processor time.
Measured at 0789c85 with `--seed 30359`; the baseline commit is f9762e5.

Every figure for `copies` on this page is older than f075106. Until then that policy did not slow down for a queue, so its figures on congested and recorded links no longer hold.

- Solid lines and filled marks are **the real protocol** in `hawser sim`, with every byte checked, but in virtual time. `lean` is
  the ring round the default: after a cut they are one. Each point is 8 consoles for 240 s, the fibre cut after 2 s, on one seed.
  Misses come in clumps, so allow about 15% either way near 0.1%, and a factor of two below 0.01%.
- Dashed lines are from **the model**, a coefficients-only program in the history, over 30,000 s. It has no heartbeats and
  no cut to notice, which flatters it a little. The Reed-Solomon curve is the best at each point of nine block codes, tuned for
  different losses and costs; the tuning is rough. *Foresight* knows every fade beforehand, and sends each message once.
- A cell is **missed (wire ratio)**. The ratio counts the two radios only, since `copies` goes on sending a third copy into the cut
  fibre. The other policies send it about 0.02.
- Shares are over all streams. One stream's one minute can be worse: in a run of `long-fades` that missed 0.055%, the worst of 32
  missed 0.14%.

### What a byte buys

Misses against wire ratio, in fades and in bursts

|  | fades of 10 ms | bursts of 20 packets |
| --- | --- | --- |
| default | 0.058% (2.90) | 0.00089% (2.81) |
| --policy lean | 0.057% (2.88) | 0.00068% (2.80) |
| --policy copies | 0.249% (2.18) | 0.239% (2.18) |
| baseline commit | 0.33% (3.48) | 0.00029% (3.48) |
| --budget 1.6 | 3.35% (1.60); 1.609 on all paths | 3.6% (1.59); 1.603 on all paths |
| --budget 2.0 | 1.87% (2.00); 2.013 on all paths | 0.427% (1.99); 2.003 on all paths |
| --budget 2.2 | 0.205% (2.21); 2.227 on all paths | 0.073% (2.21); 2.225 on all paths |
| --budget 2.3 | 0.192% (2.29); 2.308 on all paths | 0.047% (2.29); 2.309 on all paths |
| --budget 2.4 | 0.151% (2.39); 2.401 on all paths | 0.023% (2.38); 2.401 on all paths |
| --budget 2.6 | 0.117% (2.59); 2.601 on all paths | 0.006% (2.60); 2.616 on all paths |
| --budget 2.8 | 0.064% (2.78); 2.792 on all paths | 0.0011% (2.81); 2.827 on all paths |
| --target-miss, 0.3% | 0.201% (2.24) | 0.056% (2.24) |
| --target-miss, 0.1% | 0.122% (2.55) | 0.061% (2.24) |
| --target-miss, 0.03% | 0.04% (3.36) | 0.016% (2.46) |
| --target-miss, 0.01% | 0.021% (4.09) | 0.0053% (2.65) |
| --target-miss, 0.001% | 0.02% (4.16) | 0.00039% (2.97) |

- **Do not set a budget below 2.2.** Two whole copies cost 2.23, and with less the misses go up tenfold. Budgets are kept to about 1%.
- **`--target-miss` is a forecast, not a guarantee.** In bursts it beats each target. In fades it misses up to half as much again as
  asked, and it cannot get below about 0.02% however much it spends. Above that floor, ask for half of what you need.
- In bursts, a block code tuned for just those bursts beats us below a ratio of about 2.7. No block code that we found keeps the
  promise in 10 ms fades at the default's cost.

### How long a fade may be

Misses and wire ratio against mean fade length

The model's two rivals are given the default's bytes at each length, though a plain repeat has no use for more than 3.25.

| mean fade | default | --policy lean | --budget 2.6 | --target-miss 0.001 | --policy copies | baseline commit | copies + late repeat on 5G (model) | Reed-Solomon blocks (model) | foresight limit (model) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 ms | 0.00044% (2.43) | 0.00094% (2.42) | 0.00042% (2.43) | 0.037% (2.24) | 0.256% (2.18) | 0% (3.48) | 0.192% (2.43) | 0.00059% (2.43) | 0% (1.09) |
| 2 ms | 0.0015% (2.64) | 0.0013% (2.63) | 0.00096% (2.60) | 0.046% (2.24) | 0.249% (2.18) | 0% (3.48) | 0.147% (2.64) | 0.0048% (2.64) | 0% (1.09) |
| 5 ms | 0.02% (2.79) | 0.021% (2.78) | 0.032% (2.59) | 0.102% (2.25) | 0.25% (2.18) | 0.037% (3.48) | 0.117% (2.79) | 0.128% (2.79) | 0.000062% (1.09) |
| 10 ms | 0.058% (2.90) | 0.057% (2.88) | 0.117% (2.59) | 0.122% (2.55) | 0.249% (2.18) | 0.33% (3.48) | 0.102% (2.90) | 0.187% (2.90) | 0.002% (1.09) |
| 14 ms | 0.072% (3.16) | 0.072% (3.15) | 0.167% (2.59) | 0.124% (2.77) | 0.252% (2.18) | 0.678% (3.48) | 0.063% (3.16) | 0.183% (3.16) | 0.0097% (1.09) |
| 20 ms | 0.091% (3.55) | 0.092% (3.54) | 0.227% (2.59) | 0.136% (3.04) | 0.257% (2.18) | 1.13% (3.46) | 0.073% (3.25) | 0.124% (3.55) | 0.025% (1.09) |
| 40 ms | 0.143% (3.86) | 0.144% (3.85) | 0.277% (2.58) | 0.173% (3.45) | 0.258% (2.18) | 1.89% (3.34) | 0.133% (3.25) | 0.238% (3.86) | 0.078% (1.09) |
| 100 ms | 0.229% (3.46) | 0.228% (3.45) | 0.338% (2.58) | 0.249% (3.04) | 0.276% (2.18) | 1.97% (3.14) | 0.199% (3.25) | 0.222% (3.46) | 0.161% (1.09) |

The default spends more as fades lengthen, but what both radios lose for longer than the deadline allows, nothing can save: at
100 ms even foresight breaks the promise. From about 14 ms on, coding gains nothing over copies with a late repeat. In fades of 1
or 2 ms and in bursts the baseline misses as little or less, for a quarter to two fifths more bytes.

### The frontier scenarios

Each as it is in `scenarios/frontier/`, on five further seeds. Here the wire ratio counts all three paths, and *pass* includes the
scenario's limit on it.

| scenario |  | seed 30360 | seed 30361 | seed 30362 | seed 30363 | seed 30364 | wire ratio | pass |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | default | 0% | 0% | 0% | 0% | 0% | 2.80 | 5 of 5 |
| `everyday` | baseline | 0% | 0% | 0% | 0% | 0% | 2.96 | 5 of 5 |
| `fibre-cut` | default | 0.0025% | 0.0019% | 0.0017% | 0.0023% | 0.0019% | 2.84 | 5 of 5 |
| `fibre-cut` | baseline | 0.000052% | 0.000052% | 0% | 0.000052% | 0.0011% | 3.51 to 3.53 | 0 of 5 |
| `long-fades` | default | 0.053% | 0.062% | 0.057% | 0.053% | 0.057% | 2.92 to 2.95 | 5 of 5 |
| `long-fades` | baseline | 0.312% | 0.317% | 0.334% | 0.32% | 0.309% | 3.50 to 3.52 | 0 of 5 |
| `long-fades` | --budget 2.6 | 0.103% | 0.113% | 0.107% | 0.1% | 0.099% | 2.60 | 1 of 5 |
| `everyday-lean` | --policy lean | 0% | 0% | 0% | 0% | 0% | 1.19 to 1.20 | 5 of 5 |

We aimed for `long-fades` at a ratio of 2.6. It falls just short: the misses straddle 0.1%, and most seeds fail.

On real processes, `hawser lab FILE`, three or four at once on a 32-core EPYC virtual machine. The first two columns ran by turns, on seeds 900 to 902.

| | baseline | 3951983 | 6f15fb0, own seed, on a noisier host |
| --- | --- | --- | --- |
| `everyday`: missed | 0, 0, 0 (2.96) | 0, 0, 0 (2.80) | 0 (2.80) |
| its median, ms; the limit is 12 | 10.6, 10.4, 10.4 | **12.3**, 11.7, 11.8 | 11.3 |
| `fibre-cut` | 0.0007%, 0.0009%, 0.0027% (3.51) | 0.0061%, 0.0036%, 0.0058% (2.84) | 0.018% (2.83) |
| `long-fades` | 0.39%, 0.41%, 0.37% (3.50) | 0.067%, 0.069%, 0.062% (2.99) | 0.086% (2.95) |
| `everyday-lean`, with `lean` | | 0 (**2.77**) | 0 (1.39) |

6f15fb0 mended the two in bold. At that commit all of `promises/` and `faults/` pass on real processes too, by default and with `lean`: one run each, six at once on an idle 32-core Xeon.

### Where the promise ends

|  | default | --policy copies | baseline commit |
| --- | --- | --- | --- |
| both radios fade together, 10 ms | 1.12% (2.94) | 2.88% (2.18) | 1.45% (3.48) |
| radios of 20 Mbit/s, fades of 10 ms | 0.208% (2.41) | 0.249% (2.18) | 1.04% (2.44) |
| radios of 20 Mbit/s, bursts of 20 | 0.078% (2.41) | 0.241% (2.18) | 0.13% (2.44) |
| 500 messages a second, bursts of 20 | 0.056% (3.04) | 0.232% (2.25) | 0.397% (3.66) |
| 100 commands of 64 bytes a second, bursts of 20 | 0.126% (11.37) | 0.189% (6.76) | 0.165% (13.50) |

- **Radios that fade together** are one path, and miss ten times what is promised. Only a repeat after the fade helps.
- **Radios of 20 Mbit/s** have room for little more than a copy each. That keeps the promise in bursts, barely, and not in fades.
- **A slow stream** takes longer to send 20 packets, so a burst counted in packets can outlast its deadline. So after a cut
  the sender now repeats each of its messages, and sends filler to use the burst up. The last two rows are from before that: such streams now miss about 0.01%.

### Recorded radios

Missed (wire ratio) in `hawser sim`, with the fibre cut, on each file's own seed. Copies were measured at d8b6d78. In `cut-` the 5G path follows a recording and microwave fades; in `pair-`
both radios follow recordings; in `alone-` one is left. The format names the recordings' sources. The last column is the sender of 0.1.0, from
an earlier measurement. Its circuit breaker slowed copies too, so they missed less then.

| recording | default | `--policy copies` | 0.1.0 |
| --- | --- | --- | --- |
| `alone-campus` | 6.37% (1.23) | 9.22% | 22% |
| `alone-tmobile` | 15.9% (1.16) | 26.5% | 36% |
| `cut-5g-n78` | 0.0123% (2.89) | 0.018% | 0.032% |
| `cut-5g-n8` | 0.053% (2.90) | 0.0697% | 0.11% |
| `cut-hspa-campus` | 0.164% (2.88) | 0.432% | 0.49% |
| `cut-lte-tmobile-up` | 0.446% (2.78) | 1.37% | 0.94% |
| `cut-lte-verizon-down` | 0.492% (2.79) | 1.48% | 1.0% |
| `cut-starlink` | 0.0458% (2.84) | 0.0717% | 0.10% |
| `pair-campus-starlink` | 0.168% (2.27) | 0.409% | 2.7% |
| `pair-tmobile-campus` | 3.64% (2.12) | 7.96% | 16% |
| `pair-tmobile-starlink` | 0.519% (2.18) | 1.42% | 9.2% |

## Cranes for each core

**`250-cranes.toml` passes on an idle 32-core Xeon, at 17 cranes a core, counting sender, relays and receiver. The aim of 8 bare forwards
for each message is missed, at 10 to 13. On an EPYC whose system calls cost twice as much, 250 do not fit.**

A crane is 2,000 messages a second, so cranes for each core are 500 over the microseconds for each message. Times are user
and kernel, gateways included, over loopback, with every byte checked.

```sh
hawser lab scenarios/scale/250-cranes.toml --streams 125 --seconds 13 --json
hawser bench relay --json     # for bare_forwarder_ns_per_packet
```

The whole scenario at 6f15fb0, five times on a 2.3 GHz Xeon virtual machine of 32 processors, where a bare forward takes 2.1 to 3.2 µs. The baseline
was not run there. The lab's proxies and load take 11 cores more, and were 1.6 to 2.2 ms late at p99 in all but the second run.

| run | missed | worst stream | in the cut's second | sender + relays + receiver, µs | MiB a stream: sender, receiver | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.21% | 0.78% | 265 | 9.5 + 10.6 + 8.3 | 0.45, 0.55 | fails, all in its last two seconds; a build seems to have started |
| 2 | 16% | 24% | | saturated | 0.50, 0.86 | fails; other work was running |
| 3 | 0.007% | 0.045% | 419 | 9.9 + 10.7 + 8.3 | 0.45, 0.53 | passes |
| 4 | 0.013% | 0.058% | 686 | 10.1 + 10.8 + 8.3 | 0.45, 0.53 | passes |
| 5 | 0.023% | 0.107% | 1,154 | 10.4 + 11.1 + 8.4 | 0.46, 0.54 | passes |

None had a breach. The cut costs 1 to 5 messages a stream, where the simulator's costs under one, so real delays do cost some there.

On a quiet EPYC virtual machine of 32 processors, without GFNI, where a bare forward takes 5.3 to 5.9 µs, run alternately:

| cranes | commit | on time | sender + relays + receiver, µs | wire ratio | missed in the cut's second |
| --- | --- | --- | --- | --- | --- |
| 250, for 5 s | baseline | 21%, 24%, 29% | 35.5, 33.3, 34.0 | 2.4, 1.9, 2.1 | |
| | d1396b3 | 42%, 47%, 55% | 34.8, 34.8, 35.1 | 2.2, 2.5, 2.7 | |
| 125, for 12 s | baseline | 99.7%, 95.1%, 97.4% | 59.3, 60.8, 60.7 | 3.1, 3.2, 3.2 | 5,097, 35,214, 3,199 |
| | d1396b3 | 98.0%, 97.9%, 98.0% | 56.7, 55.6, 56.5 | 3.6, 3.6, 3.7 | 180, 166, 97 |
| 1, for 4 s | baseline | 100% | 149, 154, 137 | 2.9 | |
| | d1396b3 | 100% | 156, 144, 142 | 2.8 | |

At 250 that machine is out of processors; the lab itself takes 13, and its proxies are over 100 ms late. A saturated run sends
less than it should, so its microseconds mean little. At 125 it is about 10 bare forwards, or 8.6 in one run with 25 streams on
each thread. There, over 99% of d1396b3's misses are in the first second, when all the streams start at once, and the wire ratio is
then high, presumably because the senders remember those losses. Heap growth is a suspect: in one run, reserving it ahead cut the first
second's misses to a quarter, and the program now does so.

The last code, by turns with the baseline, on the same kind of machine. Its host was busy this time: the processors waited for it 8 to 120 s in each
run, and longest in the baseline's runs and in the first of the others, so the comparison flatters us.

| cranes | commit | on time | sender + relays + receiver, µs | wire ratio | missed in the cut's second |
| --- | --- | --- | --- | --- | --- |
| 250, for 11 s | baseline | 12%, 16%, 23% | saturated | | |
| | 6f15fb0 | 35%, 29%, 38% | saturated | | |
| 125, for 15 s | baseline | 83%, 71%, 88% | 58, 55, 63 | 3.0, 3.0, 3.4 | 42,663, 161,469, 25,160 |
| | 6f15fb0 | 96.4%, 99.979%, 99.956% | 54, 56, 57 | 2.9, 2.8, 2.8 | 5,628, 358, 1,219 |

The first second's misses are gone at 125. Only the second of those runs passes the scenario. None of the twelve had a breach.

On twelve cores of a busy Xeon virtual machine, where a bare forward takes 2.3 µs. They are single runs, and runs during which
other work took those cores did far worse: down to 58% on time for 94 cranes.

| | cranes | on time | sender + relays + receiver, µs | cranes for each core | median delay, ms |
| --- | --- | --- | --- | --- | --- |
| 2129e7e, no cut | 50 | 100% | 10.1 + 13.3 + 9.2 | 15 | 10.3 |
| longer turns, no cut | 50 | 100% | 8.8 + 7.6 + 7.1 | 21 | 12.2 |
| the same, with the cut, under a profiler | 50 | 99.991% | 9.6 + 8.7 + 7.2 | 20 | 12.9 |
| the same, no cut | 94 | 100%, 99.32% | 24.1, 23.6 | 21 | 12.4 |

- **Batching adds 1.9 ms** to the median, the proxies' share included, and only on threads that are busy for over half of
  the time (a quarter, when these were measured) (why).
- **Memory** for each stream, with the process's own counted in, is 0.4 MiB at the sender and 0.5 to 0.8 at the receiver.
- **The cut.** The second in which all lose their fibre missed 67 messages of 50 cranes, and 97 to 180 of 125. The simulator, where
  processing is free, misses 47 and 84 in the whole of the same runs. So real delays cost a little there, though no thread was full.
- **One crane's receiver** takes 8.5 to 9.6% of an EPYC core (baseline: 8.2 to 9.4%), and its sender 5%.
- **An overloaded receiver** did not degrade gracefully then. It now pauses streams. At that time, on one core it kept up with 80 cranes, and put 55% of 95 cranes' messages
  on time, and 38% of 110's. Keep its threads under half a core.

### What stands between that and 100

100 cranes would be 5 µs. Where the 25.5 µs of the profiled run went:

| µs for each message | sending | receiving | waking, and other kernel time | our own code |
| --- | --- | --- | --- | --- |
| sender | 3.0 | 1.0 | 0.7 | 4.9 |
| relays | 4.2 | 1.6 | 0.7 | 2.2 |
| receiver | 1.5 | 1.4 | 0.4 | 3.9 |

The kernel's 14.5 µs are for 2.7 datagrams a message, each sent twice and received twice. On loopback a send also pays for the
delivery, which a network card would charge to the other host. Every stream has its own address in the lab, so no send carries two
streams, as one to a real relay can. 50 cranes would need most of that gone: AF_XDP, or fewer datagrams, as with `policy = "lean"`. 100
would also need our own 11 µs halved. About a third of those are AES-GCM and its tags, and much of the rest is waiting for symbols
that have left the cache.

## A relay

**With 4,000 slow streams, a packet costs a relay about 2.2 times what it costs a bare forwarder, against our bar of 1.5. Recoding every one of
500,000 packets a second takes 2.0 to 2.2 cores at window 64, where the bar is 2, and 3.2 to 4.1 at window 256, where it is 4.**

`hawser bench relay` starts a real relay, and loads it over loopback from other processes that hold real tokens and trunks.

- Packets carry 1,200-byte messages. Two in three are sources, and the rest are repairs of two symbols. Each stream has its own
  destination address, which loses 5% and says so, so the relay adds 0.15 recoded packets for each that it forwards.
- The senders of 32 streams share a trunk, and send together once a millisecond, as a busy centre does. Each receiver has its own.
- A stream sends 240 frames a second, each as GSO runs: about 8 packets in two runs at 2,000 a second, and single packets when it
  is slow. **A link of 45 Mbit/s spreads a frame out, so size for such links with `--unbatched`**, which sends every packet alone.
- Every datagram that is not lost has its tag checked. In two streams of each load process every byte and every equation is
  checked too, and the lost symbols are decoded. No run found one wrong.
- CPU is the relay's user and kernel time, which on loopback includes delivery to the receiver's socket. The hops' reports, 20 a
  second for each stream, cost time but do not count as packets. The ends' heartbeats are left out. No network card was measured.

### On a Xeon with GFNI

f9bbffd and 0.1.0 ran by turns, three times each, with `--seconds 2`, on 16 cores of a 2.3 GHz Xeon virtual machine. The other 16 were busy with other work. The bare forwarder took 2.3 to 3.9 µs, mostly about 2.5, so the low ratios
come from a slow bare forwarder.

| 500,000 packets a second | | 0.1.0 | f9bbffd | bar |
| --- | --- | --- | --- | --- |
| `--streams 4000` | cores | 3.35, 3.55, 3.38 | 3.23, 3.21, 2.72 | |
| | times bare | 1.78, 2.34, 2.32 | **2.23, 2.18**, 1.31 | 1.5 |
| the same with `--threads 4` | cores | 2.80, disturbed, 2.56 | 2.67, 2.50, 2.37 | |
| | times bare | 1.78, disturbed, 1.54 | **1.59**, 1.14, **1.73** | 1.5 |
| `--recode-all --window 64` | cores | 2.79, 2.94, 2.59 | **2.16, 2.04, 2.02** | 2 |
| `--recode-all --window 256` | cores | disturbed, 5.41, 4.87 | **4.13**, 3.75, 3.22 | 4 |
| the same, built not to use GFNI | cores | | 6.6, 6.8, 7.2 | 8 |
| | thousands recoded a second | | **483, 479, 474** | 500 |

Four threads raise the added delay at p99 from 0.8 ms to between 1.1 and 2.1. In a disturbed run, other work took the same cores and a fifth or more of the packets were dropped.
An earlier set of the first and third cases was all disturbed. In it, f9bbffd dropped 0.6 to 19% of 4,000 streams' packets, and 0.1.0 none; we do not know whether that was chance.

### A relay's restart

At f9bbffd, three runs each. The relay is killed, and started again one or two seconds later.

| 1,200 connections | all are carried again |
| --- | --- |
| real ends, 100 messages a second each (`hawser lab scenarios/scale/relay-restart.toml --pps 100`) | after 164, 147 and 175 ms |
| the benchmark's load, 500,000 packets a second (`hawser bench relay --streams 1200 --restart`) | within 500 ms, which is the soonest that it looks |

Real ends at the full 500,000 a second do not fit on 16 cores.

### Version 3 against 0.1.0, on an EPYC

They ran by turns, three times each, with `--seconds 2`, on a quiet 32-core EPYC virtual machine with AVX2 but no GFNI. Version 3 is 859be34. The bare forwarder
took 5.5 to 8.0 µs, so its noise is larger than the difference in the ratios. The load of 0.1.0 has no trunks, and sends each frame by itself.

| 500,000 packets a second | | 0.1.0 | version 3 | bar |
| --- | --- | --- | --- | --- |
| `--streams 4000` | cores | 5.6, 5.5, 5.3 | 5.9, 5.5, 5.2 | |
| | times bare | 1.24, 1.78, 1.64 | 1.29, **1.56, 1.53** | 1.5 |
| `--recode-all --window 64` | cores | 5.3, 4.8, 4.6 | 4.5, 4.1, 4.1 | 2 with GFNI |
| `--recode-all --window 256` | thousands recoded a second | 303, 458, 450 | **408, 451, 455** | 500 |
| | cores | 8.0, 8.0, 7.9 | 7.3, 7.1, 7.5 | 8 |

Three earlier runs, at 0b28d60, gave 1.66, 1.51 and 1.39 times bare with 4,000 streams, and 1.38, 1.61 and 1.61 with `--unbatched`.

*The rest of this section, but for overload, is about 0.1.0.* *Before* is 2129e7e, the first commit with the benchmark, given today's number of load processes; *after* is 10912e2. They ran by
turns, three times each, with `--seconds 2.5` (2 for the last two tables), on a quiet 32-core EPYC virtual machine: Zen 3, with AVX2
but no GFNI. Its bare forwarder takes 5.0 to 8.2 µs, mostly near 5.9, and each ratio is to that of the same run.

### At 500,000 packets a second

| `hawser bench relay` | | cores | µs a packet out | times bare | added delay p50, ms | p99, ms | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| (250 streams) | before | 4.1, 3.5, 3.8 | 7.1, 6.2, 6.6 | 1.04, 1.08, 0.90 | 0.23 | 0.41, 0.38, 0.39 | 34 |
| | after | 3.1, 3.0, 2.8 | 5.4, 5.3, 4.8 | 0.70, 0.89, 0.83 | 0.52 | 0.91, 0.90, 0.87 | 35 |
| `--unbatched` | before | 5.7, 6.0, 5.4 | 9.9, 10.4, 9.4 | 1.37, 1.65, 1.87 | 0.24 | 0.38, 0.38, 0.36 | 25 |
| | after | 4.6, 4.8, 4.6 | 8.1, 8.4, 8.1 | 1.37, 1.36, 1.42 | 0.41 | 0.86, 0.88, 0.86 | 26 |
| `--streams 4000` | before | 6.4, 6.4, 6.1 | 11.3, 11.2, 10.7 | 1.46, 1.91, 1.78 | 0.28 | 2.75, 2.53, 1.39 | 48 |
| | after | 5.2, 5.1, 4.9 | 9.2, 9.0, 8.6 | **1.60**, 1.21, **1.52** | 0.44 | 0.92, 0.95, 0.87 | 50 |

Nothing was dropped. Much of the gain is from waking less often, and it costs 0.2 to 0.3 ms at the median. The ratio of 1.21 is
owed to a slow bare forwarder in that run.

A 2.3 GHz Xeon with GFNI and AVX-512 was busy with other work, so only its times for each packet mean anything. Its bare forwarder
takes about 2.3 µs when left alone, and by that **4,000 streams cost 1.8 to 2.3 times as much, and `--unbatched` 1.7 to 2.0**.

| Xeon, µs a packet out | before | after |
| --- | --- | --- |
| (250 streams) | 3.6, 3.7, 3.6 | 2.6, 3.4, 3.0 |
| `--unbatched` | 4.5, 5.3, 4.9 | 3.9, 4.2, 4.5 |
| `--streams 4000` | 5.0, 5.8, 6.0 | 4.1, 5.2, 5.0 |

At 6f15fb0, with the Xeon idle, two runs of each (`--seconds 2.5`) carried all 500,000 and dropped nothing:

| | cores | times bare | p99, ms | MiB |
| --- | --- | --- | --- | --- |
| (250 streams) | 2.2, 2.0 | 1.31, 1.28 | 0.37 | 48 |
| `--streams 4000` | 3.1, 3.2 | **1.71, 1.71** | 0.39, 0.45 | 66 |
| `--recode-all --window 64` | 2.5, 2.4 | | 0.40 | 52 |
| `--recode-all --window 256` | 4.5, 4.4 | | 1.2 | 119 |

### Recoding every packet

Only sources are sent, so each packet out combines a full window. The bar was 4 cores at window 64 and 8 at 256. The Xeon's cores are
its time for each packet times 500,000; being shared, it did not always carry them all.

| `--recode-all` | | EPYC: cores | EPYC: thousands recoded a second | Xeon: cores |
| --- | --- | --- | --- | --- |
| `--window 64` | before | 4.9, 4.9, 4.9 | 500 | 2.4, 2.9, 2.5 |
| | after | **4.4, 4.4**, 4.0 | 500 | 2.2, 2.5, 2.3 |
| `--window 256` | before | all 8 | 300, 323, 345 | 5.2, 6.9, 6.9 |
| | after | 7.7 to 8 | **439, 429, 458** | 4.2, 5.1, 4.6 |
| `--window 64 --unbatched` | before | 7.7, 7.1, 7.1 | 485, 500, 500 | 3.7, 5.2, 5.6 |
| | after | **6.7, 6.6, 6.6** | 495, 500, 500 | 3.0, **4.1**, 3.1 |
| `--window 256 --unbatched` | before | all 8 | 147, 165, 146 | 13.7, 14.4, 14.3 |
| | after | all 8 | **262, 305, 310** | 4.7, 7.2, 6.4 |

### More cores

Streams of 2,000 packets a second, as in `hawser bench relay --streams 1000 --pps 2000000 --threads 16`; after only.

| offered | threads | in, millions | out, millions | dropped | cores | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2 million | 8 | 2.0 | 1.97, 2.05, 2.16 | 2.2%, 0.9%, 0.3% | all 8 | 19 to 22 |
| 2 million | 16 | 2.0 | 2.30 | 0 | 12.5, 12.3, 12.2 | 2.1, 1.9, 1.9 |
| 3 million | 16 | 2.9, 3.0, 3.0 | 3.0, 3.3, 3.3 | 1.3%, 0, 0 | 14 to 16 | 28, 5.5, 5.3 |
| 6 million | 16 | 3.5, 3.7, 4.5 | 3.6, 3.7, 4.1 | 1.4%, 2.5%, 12% | all 16 | 22 |

Before, 2 million on 16 threads took 13.7 to 13.9 cores; saturated, the two commits are alike. A full thread carries about 250,000
a second whether there are 8 or 16, so nothing in the relay has stopped scaling yet. **The machine runs out first**, near 3.6
million: the relay has 16 of its cores and the load the other 16. The default is at most 8 threads, so raise `threads` for this.
One stream never has more than one thread.

### Overload

`hawser bench relay --threads 2 --unbatched`, at 859be34. A packet is on time if the relay has added 15 ms at most. Its capacity is about 225,000 packets a second: in one run
each, it dropped or refused 4.6% of 200,000 (the host was disturbed), 0.9% of 225,000 and 20% of 250,000.

| `--pps 100000 --surge 450000` | |
| --- | --- |
| thousands on time a second, in the surge | 212, 193, 193 |
| their median delay, ms | 4.4, 1.6, 2.1 |
| whole streams, of 250 | 109, 102, 99 |
| the same from 0.5 to 1 s after it | 250, 242, 250 |

In a surge of 600,000, 0.1.0 forwarded more: 266,000 to 298,000 a second. But it recoded nothing, dropped half of all packets whatever their stream, and delayed the rest by 20 ms.
The journal has the design, and the figures with real ends.

## The codec

`hawser bench codec` at 10912e2, on one core of the busy Xeon: the best and the worst of three runs, in µs for each 1,250-byte
packet. Encoding and recoding take in one packet and write one dense combination. Decoding has a repair for every two sources, and loses
20 in a row of every 200. Streams take strict turns, which is the worst order for the cache.

| streams | window | encode | recode | decode, no loss | decode | naive elimination |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 64 | 1.4–1.5 | 1.5–1.8 | 0.19–0.22 | 0.40–0.45 | 3.1–3.2 |
| 1 | 128 | 2.7–3.3 | 2.9–3.1 | 0.21–0.23 | 0.56–0.61 | 4.9–5.9 |
| 1 | 256 | 4.3 | 5.5 | 0.22–0.25 | 0.79–0.89 | 7.2–7.4 |
| 4,000 | 64 | 8.7–9.6 | 9.5–10.5 | 0.45–0.49 | 1.2 | 8.9–10.1 |
| 4,000 | 128 | 17–22 | 22–26 | 0.45–0.47 | 1.2 | 16–17 |
| 4,000 | 256 | 38–42 | 38–48 | 0.47–0.73 | 1.8–3.4 | 46–52 |

Among thousands of streams a dense combination costs what it costs to fetch its window. The command also times windows that hold repairs,
repairs that come early and sparse ones; the journal explains those.
