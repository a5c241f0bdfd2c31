# The figures of 0.4.0

Every run is here. Unless a section says otherwise, it had an AMD EPYC virtual machine of 32 cores to itself. The first four sections are of 5c43b434 with the release's own build profile. No run of the lab had a breach.

## Processor time, beside 0.3.0

`hawser lab scenarios/scale/FILE --seconds 22`, by turns with d1d6d5e9, on the seeds 7300 to 7302. The hypervisor took 2 to 5% of the time in 0.3.0's first runs, and at most 1% in all others. **Every bar for the lab's time is missed.**

| µs a message | 0.3.0 | now | ratio of the medians | bar |
| --- | --- | --- | --- | --- |
| `both-ways`, rings: the centre | 11.05, 10.84, 10.74 | 7.12, 7.10, 7.10 | **0.655** | 0.50 |
| the relays | 8.58, 8.29, 8.34 | 8.58, 8.59, 8.59 | **1.03** | |
| the cranes | 14.33, 14.22, 14.18 | 12.50, 12.66, 12.62 | 0.89 | |
| all roles | 33.96, 33.35, 33.26 | 28.20, 28.35, 28.31 | **0.85** | 0.60 |
| the applications | 5.20, 5.20, 5.17 | 5.23, 5.28, 5.25 | 1.01 | |
| `trunked`, rings: the centre | 10.49, 10.18, 10.04 | 8.11, 7.92, 7.90 | **0.78** | 0.45 |
| the relays | 8.81, 8.70, 8.63 | 8.16, 7.90, 7.83 | 0.91 | |
| the cranes | 11.70, 11.88, 11.63 | 8.11, 7.95, 7.97 | 0.68 | |
| all roles | 31.00, 30.76, 30.30 | 24.38, 23.77, 23.70 | **0.77** | 0.55 |
| `edge`, rings: the centre | 9.30, 9.04, 9.02 | 7.00, 6.79, 6.80 | 0.75 | |
| all roles | 30.53, 30.35, 30.46 | 25.09, 24.66, 24.62 | **0.81** | 0.60 |
| `both-ways`, UDP gateways: the centre | 12.93, 13.75, 13.45 | 9.89, 10.04, 9.93 | **0.74** | 0.60 |
| the cranes | 14.63, 15.14, 14.95 | 14.04, 14.04, 13.98 | 0.94 | |
| the relays | 7.65, 7.58, 7.54 | 7.77, 7.72, 7.75 | 1.02 | |
| `250-cranes --streams 128`, rings: the relays | 15.92, 14.47, 14.32 | 12.57, 12.66, 12.70 | **0.875** | 0.80 |
| the sender | 15.87, 13.88, 13.71 | 9.30, 9.47, 9.42 | 0.68 | |
| the receiver | 14.45, 12.47, 12.31 | 7.06, 7.13, 7.16 | 0.57 | |

| missed, %; a run that failed is bold | 0.3.0 | now | now, by the worst crane |
| --- | --- | --- | --- |
| `both-ways` | **1.44**, 0.029, **0.019** | 0.014, 0.009, **0.009** | 0.12, 0.09, 0.07 |
| its commands | 0.10, 0.07, 0.07 | 0.011, 0.009, 0.010 | |
| `trunked` | **0.96**, **0.061**, 0.012 | 0.015, 0.010, 0.010 | 0.08, 0.08, 0.09 |
| `edge` | **0.76**, **0.22**, **0.14** | **0.046**, 0.027, 0.030 | 0.31, 0.20, 0.26 |
| UDP gateways | **14.9**, **4.2**, **3.5** | 0.016, 0.019, 0.016 | 0.11, 0.13, 0.11 |
| their commands | 0.67, 0.19, 0.18 | 0.048, 0.048, 0.044 | |
| no trunks | 0.012, 0.010, 0.010 | 0.013, 0.012, 0.014 | 0.08, 0.06, 0.08 |

Both builds failed the third run of `both-ways` with few misses. We did not keep the reason. With UDP gateways 0.3.0 was overloaded, so that ratio is not like for like.
Video's delay is 31 ms at the median and 48 or 49 at 99%, and 32 and 48 in `edge`.

`hawser bench relay --pps 500000 --threads 1 --seconds 3`, in the same turns:

| | dropped, % | cores | recoded, thousands a second |
| --- | --- | --- | --- |
| a window of 64: 0.3.0 | 1.3, 1.4, 1.3 | 1.00 | 20, 26, 21 |
| now | 0.0, 0.0, 0.0 | 0.92, 0.93, 0.92 | 46, 72, 53 |
| 256: 0.3.0 | 6.2, 0.0, 0.1 | 1.00 | 2.6, 4.8, 3.1 |
| now | 0.0, 0.0, 0.0 | 0.95, 0.96, 0.95 | 38, 41, 44 |

So one thread now carries that load. The recoded packets vary, so it still gives some of its recoding up, and the bar asks for all.

## One machine, every fault

`250-cranes-both-ways-faults` with `--no-proxies --stall-ms 3`, and a quarter of the cranes lost to spares. The first two rows have UDP gateways and `--group-size 21 --pps-per-thread 44000`, and the last has rings.
The misses leave out what is lost until the spares have taken over.

| cranes | passed | video missed, % | by the worst crane | commands | the spares had all after, ms | the machine was busy |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | 3 of 3 | 0.022, 0.025, 0.026 | 0.23, 0.25, 0.24 | 0.052, 0.046, 0.049 | 1,143, 1,135, 1,135 | 58% |
| 250 | 3 of 3 | 0.025, 0.026, 0.025 | 0.38, 0.20, 0.21 | 0.050, 0.050, 0.057 | 1,122, 1,106, 1,132 | 79% |
| 500 | **0 of 1** | 31.7 | 97.9 | 5.0 | 2,072 | 96% |

## The simulator's tables

[The manual](../../docs/performance.md#misses-and-bytes) has them. One cell is clearly worse than 0.3.0's: **100 commands a second in bursts, with far relays, miss 0.013% for 0.0017%,** and take 26.75 times their bytes for 29.25.
That is about 31 commands of 240,000 for 4, on one seed each. [Riding repeats](../decisions/riding-repeats.md) may be the cause. It is not traced.

## Beside the others

`scripts/compare-transports` on the seeds 418220 to 418222, all three at once on ten cores each. One of them ended at Hawser's turn, since `trial.py` could not remove a folder that was not empty. That fault of the script is not fixed. So most cells have two runs.

| missed, % (least to most) | far, bursts | far, fades | edge, bursts | edge, fades | µs: sender + receiver |
| --- | --- | --- | --- | --- | --- |
| Hawser | 0.0084 (0.0039 to 0.014) | 0.081 (0.043 to 0.12) | 0.0023 (0.002 to 0.0026) | 0.035 (0.011 to 0.059) | 37 + 43, and 65 at the relays |
| plain copies | 0.26 (0.26 to 0.27) | 0.28 (0.19 to 0.37) | 0.26 | 0.22 (0.15 to 0.29) | 16 + 26 |
| RIST on all paths | 1.1 (0.91 to 1.2) | 0.54 (0.39 to 0.69) | 1.0 (0.97 to 1.0) | 0.42 (0.41 to 0.43) | 37 + 77 |
| SRT with FEC, on 5G alone | 3.1 (3.0 to 3.2) | 3.9 (3.4 to 4.3) | 3.0 (3.0 to 3.1) | 3.9 (3.5 to 4.2) | 24 + 36 |
| SRT, rebuilt with bonding | 1.0 (0.88 to 1.2) | 0.84 (0.66 to 1.0) | 1.2 (0.91 to 1.6) | 0.98 (0.78 to 1.2) | 97 + 79 |
| copies, and RIST on each last hop | | | 0.19 (0.13 to 0.28) | 0.13 (0.081 to 0.21) | 19 + 132 |
| copies, and SRT on each last hop | | | 0.73 (0.28 to 1.2) | 1.2 (0.82 to 1.6) | 18 + 215 |

Hawser's wire ratio was 2.86, 2.99, 2.31 and 2.27. It handed nothing over late, wrong, twice or out of order. A lone crane's ends take twice the time of plain copies, and no less than in 0.3.0's runs.

**The manual keeps the table of 0.3.0.** SRT's rebuilt program missed 2 to 18 times as much as [it did then](../decisions/beside-the-others.md), and we do not know why. To print that would not be fair to it.

## A driver's gaps

`tests/failures/gaps.py --runs 3 --seed 41` at fd75d566, with thin LTO. Six copies ran at once on three cores each. **75 of 78 runs kept their bar.** The three that did not are the changes of desk in a cut, whose command may take 180 ms.

| ms, in each of three runs | desk to crane | crane to desk | to the recorder |
| --- | --- | --- | --- |
| nothing | 11, 12, 11 | 5, 6, 4 | 6, 6, 5 |
| the host dies | 11, 12, 13 | 7, 6, 9 | 1,088, 1,062, 1,071 |
| it restarts | 11, 11, 12 | 6, 4, 17 | 415, 457, 434 |
| it is upgraded | 13, 11, 11 | 5, 4, 4 | 55, 61, 70 |
| it stalls for 30 ms | 11, 11, 11 | 4, 4, 21 | 32, 32, 32 |
| for 100 | 11, 12, 11 | 6, 5, 4 | 108, 105, 103 |
| for 500 | 11, 11, 11 | 5, 5, 5 | 508, 508, 507 |
| for 1,500 | 11, 11, 11 | 4, 5, 4 | 1,107, 1,133, 1,122 |
| all hosts die | 11, 12, 12 | 4, 5, 13 | for good |
| all hosts stall | 11, 12, 21 | 4, 7, 7 | 1,516, 1,520, 1,511 |
| the fibre's relay dies | 26, 28, 26 | 19, 19, 24 | 20, 19, 24 |
| the fibre is cut | 25, 21, 21 | 16, 26, 24 | 16, 26, 24 |
| a long cut | 25, 32, 33 | 25, 24, 25 | 25, 25, 25 |
| the same beside an upload | 26, 25, 25 | 24, 31, 27 | 24, 34, 27 |
| in a cut: the host dies | 21, 25, 22 | 17, 24, 18 | 1,123, 1,114, 1,144 |
| the microwave's relay dies | 21, 22, 22 | 17, 25, 24 | 19, 29, 24 |
| 5G's relay dies | 26, 36, 23 | 16, 16, 17 | 16, 16, 17 |
| it stalls for 30 ms | 25, 26, 26 | 17, 17, 26 | 17, 17, 30 |
| for 100 | 25, 25, 35 | 23, 17, 42 | 24, 22, 78 |
| for 500 | 23, 34, 27 | 17, 29, 23 | 17, 32, 26 |
| the desk changes, in 80, 78 and 77 ms | 31, 32, 31 | 5, 19, 5 | 5, 19, 7 |
| the same in a cut, in **183, 196 and 187** | 71, 81, 62 | 17, 17, 17 | 16, 29, 24 |
| the desk dies, and another is assigned | 90, 92, 81 | 82, 77, 76 | 121, 118, 119 |
| it dies unseen | for good | for good | 257, 266, 260 |

The driver missed no message and had no new epoch at any fault of a host. After a revocation, the last command came within 54 ms for a desk, and 70 for a host.

## Overload

`hawser bench overload --real sender,receiver,relay` of the same build, once, on 14 other cores of that machine. **11 of 33 figures keep their bar.** The capacity is measured anew for each case.

| | bar | sender | receiver | relay |
| --- | --- | --- | --- | --- |
| capacity in cranes, on 35% of a core; 20% for the relay | | 10 to 14 | 15 to 18 | 32 to 40 |
| 1.2 times: commands on time, % | 99.9 | 99.96 | **99.74** | **99.44** |
| whole video, of capacity | 0.7 | 1.18 | **0.06** | **0** |
| losses that were reported late | 0 | 0 | 0 | **11,087** |
| twice: commands on time, % | 99.9 | **99.35** | **83.99** | **94.12** |
| whole video | 0.7 | **0** | **0** | **0** |
| losses that were reported late | 0 | 0 | **2,357** | **90,182** |
| a paused crane's cost | 0.1 | **no figure** | **0.44** | **0.38** |
| back at 0.8: the worst video after 500 ms, % | 99 | 99.80 | **60.96** | **0** |
| a stall of 30 ms: video lost, ms | 5 | **10.2** | **7.6** | 0.08 |
| a stall of 100 ms | 75 | **90** | **106** | 72 |
| stalls take a quarter of the time: alarms | 0 | 0 | 0 | 0 |

The sender's 1.18 shows that its capacity was measured too low in that case. The receiver's commands at twice its capacity, and its relief, are worse than in [the earlier table](../decisions/measured-room.md#the-table-most-bars-are-missed). Both are single runs, and that is not traced.

## 4,000 cranes on one machine

- **In the simulator,** `kestrel-trunked` passed, with threads for all roles, 30 s, its faults at half their times, and seed 70411. Of 240 million messages 0.005% missed, and 0.103% at the worst crane. There was no breach and no alarm. The delay was 30 ms at the median and 47 at 99%, and the longest gap 52.
- **On real processes it did not come up,** with `--relays 8 --bytes 200 --no-proxies` and 0.1 or 0.03 messages a second. The machine was 100% busy, and 1,824 and 1,754 ends of streams had no epoch when the lab gave up.

## The desks' tunnel

dd1ad1fe, with one crane, a host, a relay for each path and two desks, on four cores of a busy machine. Its links are those of `gaps.py`, with queues of 50 ms, and no video ran.
The round trip is that of 1,000 datagrams at 100 a second. The rates are of `iperf3` for 6 s. The deadline is the default 60 ms.

| three runs | round trip, ms: median | 99% | lost | BBR, Mbit/s: from the crane; to it | CUBIC |
| --- | --- | --- | --- | --- | --- |
| all paths up, direct | 18.0, 18.2, 18.0 | 20.6, 20.8, 20.4 | 0, 0, 0 | 82, 81, 81; 77, 77, 77 | 63, 59, 71; 72, 71, 72 |
| through the host | 18.5, 18.5, 18.3 | 21.7, 21.3, 20.7 | 0, 0, 0 | 78, 76, 77; 74, 74, 74 | 68, 69, 64; 63, 64, 68 |
| the fibre cut, direct | 55.1, 55.1, 54.9 | 71, 77, 71 | 1, 1, 0 | 51, 49, 51; 53, 49, 38 | 25, 33, 32; 28, 32, 33 |
| through the host | 56.0, 55.5, 55.4 | 73, 74, 71 | 0, 2, 0 | 50, 48, 47; 48, 48, 35 | 35, 33, 23; 22, 31, 27 |

The quickest path's own round trip is 16 ms, and 50 in the cut. A first trial with BBR alone had 57 and 68 Mbit/s to the crane with all paths up, and was otherwise alike.

## Each interface

`scripts/time-interfaces` at fd75d566 and for 0.3.0, both with thin LTO. Each cell is one run of a second, in µs a message for both programs and both services. The simulator filled the machine's other cores.

| 0.3.0; now | 64 B, 10 a ms | 1,200 B, 10 a ms | 60,000 B, 1 a ms |
| --- | --- | --- | --- |
| UDP: C | 37.4; 33.6 | 35.3; 37.8 | 558; 434 |
| Python | 43.5; 37.9 | 41.1; 41.5 | 539; 473 |
| GStreamer | 60.2; 63.5 | 67.4; 65.9 | 641; 524 |
| rings: Rust | 27.8; 22.1 | 25.7; 24.4 | 489; 353 |
| C | 28.5; 22.9 | 29.7; 24.9 | 466; 389 |
| Python | 45.3; 44.5 | 46.9; 36.4 | 567; 462 |
| GStreamer | 53.4; 53.6 | 55.6; 51.9 | 559; 469 |
| the library: Rust | 24.4; 22.5 | 24.1; 22.0 | 449; 397 |
| C | 25.1; 23.8 | 26.7; 21.1 | 449; 352 |
| Python | 40.2; 36.8 | 41.7; 34.3 | 515; 395 |
| GStreamer | 52.8; 51.9 | 55.8; 52.6 | 519; 429 |
