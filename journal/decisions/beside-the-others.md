# Hawser beside plain copies, SRT and RIST

## The problem

The manual compared Hawser only with its own `copies` policy and with models, in virtual time. A user would pick SRT or RIST instead.
The aim was a tenth of the best peer's misses, and half of its processor time at the ends.

## The result: neither aim is met

| Hawser's share of the | far, bursts | far, fades | edge, bursts | edge, fades | processor time at the ends |
| --- | --- | --- | --- | --- | --- |
| best of SRT and RIST from end to end | 1/19 | 1/5 | 1/39 | 1/15 | 0.67 of RIST's, 0.52 of bonded SRT's |
| plain copies | 1/8 | 1/3 | 1/15 | 1/8 | 1.5 |
| copies, and SRT on each last hop | | | 2/5 | 1/3 | 0.35 |

Hawser's three relays take 58 µs more, where the first two rows need none. With far relays it is about as good as a4f87b33. With edge relays in fades, the bars of
0.02% and of 1.5 after the relays are missed too: 0.031% and 1.51. We had expected SRT to be the peer to beat. From end to end, plain copies beat it and RIST.

These are all the runs of `scripts/compare-transports --seed 605765` at ec46915d. Other tests filled the machine's other 22 cores, and the last table shows the stalls.
Because of them the load left out up to 5% of a row's messages. **No run was made on a quiet host.** Hawser handed over 43 messages late. It names such messages in its log,
which this judge does not read, so nobody has checked that it named these. An earlier set at c538f867, on a busier host, gave it 0.11, 0.12, 0.024 and 0.060%.

| missed (least to most) | far-bursts | far-fades | edge-bursts | edge-fades |
| --- | --- | --- | --- | --- |
| Hawser | 0.03% (0.011 to 0.04) | 0.076% (0.075 to 0.078) | 0.016% (0.0012 to 0.045) | 0.031% (0.0091 to 0.058) |
| Hawser at a4f87b33 | 0.031% (0.011 to 0.057) | 0.11% (0.063 to 0.13) | 0.11% (0.036 to 0.22) | 0.12% (0.068 to 0.21) |
| Hawser's first version, f9762e5 | 0.12% (0.023 to 0.18) | 0.53% (0.46 to 0.61) | 0.1% (0.054 to 0.15) | 0.82% (0.46 to 1.5) |
| plain copies | 0.24% (0.14 to 0.34) | 0.21% (0.15 to 0.27) | 0.24% (0.14 to 0.33) | 0.24% (0.22 to 0.27) |
| RIST on all paths | 0.62% (0.59 to 0.64) | 0.39% (0.31 to 0.45) | 0.7% (0.53 to 0.98) | 0.47% (0.32 to 0.63) |
| SRT with FEC, on 5G alone | 3.1% (3 to 3.3) | 3.9% (3.7 to 4.1) | 3.1% (3 to 3.3) | 3.9% (3.8 to 4.1) |
| SRT, rebuilt with bonding | 0.56% (0.53 to 0.6) | 0.49% (0.45 to 0.54) | 0.63% (0.59 to 0.68) | 0.51% (0.46 to 0.57) |
| copies, and RIST on each last hop |  |  | 0.2% (0.12 to 0.36) | 0.22% (0.1 to 0.42) |
| copies, and SRT on each last hop |  |  | 0.041% (0.022 to 0.078) | 0.091% (0.082 to 0.11) |

| wire ratio; after the relays | far-bursts | far-fades | edge-bursts | edge-fades |
| --- | --- | --- | --- | --- |
| Hawser | 2.72; 2.72 | 2.80; 2.80 | 2.30; 1.56 | 2.27; 1.51 |
| Hawser at a4f87b33 | 2.68; 2.68 | 2.78; 2.78 | 2.70; 2.70 | 2.80; 2.80 |
| Hawser's first version, f9762e5 | 3.47; 3.47 | 3.47; 3.47 | 3.47; 3.47 | 3.46; 3.46 |
| plain copies | 2.08; 2.08 | 2.08; 2.08 | 2.08; 2.08 | 2.08; 2.08 |
| RIST on all paths | 2.07; 2.07 | 2.11; 2.11 | 2.07; 2.07 | 2.11; 2.11 |
| SRT with FEC, on 5G alone | 1.78; 1.77 | 1.78; 1.77 | 1.78; 1.77 | 1.78; 1.77 |
| SRT, rebuilt with bonding | 2.18; 2.18 | 2.18; 2.17 | 2.18; 2.18 | 2.19; 2.17 |
| copies, and RIST on each last hop |  |  | 2.22; 2.22 | 2.21; 2.21 |
| copies, and SRT on each last hop |  |  | 2.25; 2.25 | 2.24; 2.24 |

| delay in ms: median; 99th percentile | far-bursts | far-fades | edge-bursts | edge-fades |
| --- | --- | --- | --- | --- |
| Hawser | 31; 47 | 31; 48 | 31; 47 | 31; 47 |
| Hawser at a4f87b33 | 30; 46 | 30; 47 | 30; 47 | 30; 47 |
| Hawser's first version, f9762e5 | 30; 44 | 30; 48 | 30; 44 | 29; 48 |
| plain copies | 29; 47 | 29; 47 | 29; 47 | 29; 47 |
| RIST on all paths | 49; 52 | 49; 52 | 49; 52 | 49; 52 |
| SRT with FEC, on 5G alone | 47; 54 | 47; 53 | 47; 54 | 47; 54 |
| SRT, rebuilt with bonding | 50; 54 | 50; 54 | 49; 54 | 50; 54 |
| copies, and RIST on each last hop |  |  | 52; 56 | 52; 56 |
| copies, and SRT on each last hop |  |  | 52; 54 | 52; 54 |

| µs for each message: sender + receiver; relays | far-bursts | far-fades | edge-bursts | edge-fades |
| --- | --- | --- | --- | --- |
| Hawser | 36 + 38; 60 | 36 + 37; 60 | 34 + 37; 58 | 34 + 37; 57 |
| Hawser at a4f87b33 | 44 + 35; 85 | 45 + 35; 87 | 44 + 36; 86 | 45 + 36; 89 |
| Hawser's first version, f9762e5 | 34 + 47; 88 | 35 + 48; 88 | 35 + 48; 89 | 35 + 47; 88 |
| plain copies | 19 + 29 | 20 + 29 | 20 + 29 | 20 + 29 |
| RIST on all paths | 35 + 71 | 36 + 72 | 35 + 71 | 36 + 72 |
| SRT with FEC, on 5G alone | 26 + 38 | 26 + 37 | 26 + 38 | 26 + 37 |
| SRT, rebuilt with bonding | 77 + 62 | 77 + 61 | 77 + 61 | 76 + 62 |
| copies, and RIST on each last hop |  |  | 16 + 105; 110 | 16 + 105; 110 |
| copies, and SRT on each last hop |  |  | 18 + 190; 149 | 18 + 187; 149 |

| messages handed over late; wrong, twice or out of order | far-bursts | far-fades | edge-bursts | edge-fades |
| --- | --- | --- | --- | --- |
| Hawser | 0; 0 | 0; 0 | 25; 0 | 18; 0 |
| Hawser at a4f87b33 | 0; 0 | 0; 0 | 11; 0 | 0; 0 |
| Hawser's first version, f9762e5 | 0; 0 | 0; 0 | 3; 0 | 20; 0 |
| plain copies | 140; 0 | 89; 0 | 133; 0 | 59; 0 |
| RIST on all paths | 650; 273 | 624; 646 | 1186; 509 | 920; 356 |
| SRT with FEC, on 5G alone | 185; 0 | 537; 0 | 140; 0 | 669; 0 |
| SRT, rebuilt with bonding | 160; 0 | 226; 0 | 107; 0 | 181; 0 |
| copies, and RIST on each last hop |  |  | 336; 0 | 339; 0 |
| copies, and SRT on each last hop |  |  | 126; 0 | 204; 0 |

| the emulator's worst lateness in ms; its drops | far-bursts | far-fades | edge-bursts | edge-fades |
| --- | --- | --- | --- | --- |
| Hawser | 12.4; 0 | 8.0; 0 | 19.2; 0 | 7.8; 0 |
| Hawser at a4f87b33 | 4.8; 0 | 6.0; 0 | 6.4; 0 | 6.0; 0 |
| Hawser's first version, f9762e5 | 8.2; 0 | 9.4; 0 | 31.6; 0 | 13.9; 0 |
| plain copies | 39.9; 0 | 25.1; 0 | 26.7; 0 | 17.1; 0 |
| RIST on all paths | 6.9; 0 | 9.5; 0 | 6.5; 0 | 9.3; 0 |
| SRT with FEC, on 5G alone | 6.8; 0 | 5.1; 0 | 6.6; 0 | 6.1; 0 |
| SRT, rebuilt with bonding | 8.3; 0 | 4.5; 0 | 4.3; 0 | 5.0; 0 |
| copies, and RIST on each last hop |  |  | 19.4; 0 | 36.7; 0 |
| copies, and SRT on each last hop |  |  | 4.2; 0 | 3.5; 0 |

## The rig

`scripts/compare-transports` is Python, with a judge that shares no code with Hawser. Two parts are Rust (`crates/hawser-lab/examples/rig`): the hops,
which use the link model of the lab and the simulator, and plain copies.

| option | why not |
| --- | --- |
| `hawser lab` of each version | Three emulators and three judges, and none for other programs |
| the lab's proxies, driven from Python | They are NATs through which both ends call a relay. SRT and RIST need a listener |
| `--policy copies` as plain copies | It has Hawser's headers, pacing and processor time |
| a merger that waits a fixed time at a gap | With 28 ms, most of its misses were messages that it had itself held for too long. The ends now share a clock, which is the best case for copies |

- Every datagram crosses a hop alone, so no receiver gains from GRO. Each stream has its own processes, since SRT's and RIST's gateways carry one.
- Hawser gets the files of `hawser init`, each path's true `min_delay`, and no shared clock. The judge reads no log, so it does not check Hawser's reports of losses.
- A seed fixes the traffic and the times of the fades. Bursts are counted in packets, so they differ between transports.

Our mistakes, each of which wronged the peers:

| mistake | cost | now |
| --- | --- | --- |
| The load caught up after a stall of its own | Clumps of 100 to 300 misses, in the same second for all | It leaves out what is 5 ms overdue, and counts that as `unsent` |
| 16 streams with SRT on each last hop took seven of the ten cores | 0.9 to 2% missed, against 0.17% with 8 streams | Those rows play only the two edge cases |

## Every setting tried

Each is one or two streams for 10 to 19 s, on cores whose emulator was often 3 to 10 ms late. So only factors of two mean much. Plain copies missed
0.07 to 0.6% in the same runs. The chosen settings are bold. `40/24/9` is for fibre, 5G and microwave. All use AES-128.

| RIST on all paths, `weight=0` | missed, % |
| --- | --- |
| `buffer` 16; 18; 20; 22; 23; 26 | 0.66; 0.58, 0.59; 0.36, 0.64; 0.60; 0.46, 0.84; 0.37 |
| `buffer` 28; 34; 44, on overloaded cores | the median delay is 58; 64; 74 ms |
| `timing-mode` 1; 2, with `buffer=25`; 2 with 52, the same | 71; 58; 88 ms |
| **`buffer=20 reorder-buffer=18 max-retries=1`** | 0.59, beside 0.64 without the last two |
| `buffer` 19; 22, with `reorder-buffer=25 max-retries=0` | 0.63; 0.55 |

In these runs, over half of RIST's misses came in the two seconds after the cut, while it moves its clock offset from the fibre to 5G. It also delivers some messages twice.
After that it misses what plain copies do in fades, so a longer run would favour it. In the final runs it missed 0.36% from then on, and plain copies 0.25%.

| Debian's SRT, on 5G alone | missed, % |
| --- | --- |
| `latency` 5; 10; 15; 20; 30 | 4.8; 5.0; 4.8; 10; 90 |
| `latency=15`, FEC with two rows and `arq:never`: 10 columns, even; staircase | 3.9; 3.6 |
| the same with 20 columns, even; **staircase** | 3.7; 3.2 |

Debian builds it without bonding: `srt_create_group` fails. Its `srt-live-transmit` delivered about 7 ms later than `srt-test-live` with the same `latency`.

| SRT 1.5.1 rebuilt, in a broadcast group | missed, % |
| --- | --- |
| `drifttracer=0` in the URL, and the source unchanged | from 14 s on, everything: the delay rises by 32 ms |
| the same with `peeridletimeo=1000000`, our first guess | the same |
| `drifttracer` made a PRE option, so that every path of the group has it: `latency` 38; **40**; 41; 43 | 0.56; 0.47; 0.45; 0.72 |
| `latency` 36; 48; 28 with the drift tracer, in runs of 10 s | 0.88; 4.2; 2.9 |
| the usual `peeridletimeo` | 0.68 |
| `nakreport=0`; with `lossmaxttl=1000` too | 0.58; 0.54, and the sender takes 290 µs |
| `snddropdelay=-1` | 0.58 |
| no encryption | 0.43, and 3% less processor time |

| copies, and SRT on each last hop | in fades, % | in bursts, % |
| --- | --- | --- |
| `latency=40/24/5` | 0.19, 0.11, 0.04 | 0.07 |
| **`latency=40/24/9`** | 0.15, 0.11, 0.04 | 0.08, 0 |
| the same with `retransmitalgo=0` | 0.22, 0.11, 0.05 | 0.03 |
| `tsbpdmode=0 tlpktdrop=0`, which halves the receiver's time and has a median of 34 ms | 0.15, 0.08, 0.12, 0.02 | 0.37, 0.11, 0.42 |
| `latency=40/22/8`; `40/25/11`; `40/28/13`, before the load was mended | 0.17 to 0.55; 0.09 to 0.54; 1.4 | 0.03, 0.18; 0.06, 0.30 |
| Debian's gateway, `latency=40/20/5`; `40/22/8`; `40/25/10` | 0.14; 1.6; 12 | |
| far relays: `latency=5`; `tsbpdmode=0` | | 0.36; 5.1 |

| copies, and RIST on each last hop | in fades, % | in bursts, % |
| --- | --- | --- |
| `buffer=20/20/8` and the usual timers | 0.33 | |
| `rtt-min=6 rtt-max=10`: `buffer=20/20/10`; `23/23/10`; `25/25/8`; `25/25/12`; `28/28/13` | 0.51 for the second; 2.6 for the last | 0.32; 0.18; 0.36; 0.38 |
| `rtt-min=3`, `rtt-max` 4 or 5 | 0.32 | 0.14 |
| **`rtt-min=1 rtt-max=2 reorder-buffer=0 congestion-control=0`**, `buffer` from `22/22/9` to `24/24/11` | 0.21 to 0.59 | 0.05 to 0.23 |
| far relays: `buffer=10/10/8`; `20/20/10` | | 0.70; 1.1 |

Two more runs of the SRT hops met stalls of the host, and missed 0.2 to 6% with every setting.
Not tried: newer releases of either, SRT's main and backup groups, FEC within a group, `rist2rist`, and their libraries in place of their gateways.
