# One machine, after the fixes

**The aims are missed.** The centre takes 0.67 of 0.3.0's processor time, for an aim of 0.50, and all roles 0.84, for 0.66. The largest port that passed three times in a row has **320 cranes**, for an aim of 500. This round's changes gained 1 to 2%.

## The method

Three builds: 0.3.0 (d1d6d5e9), *before* (bffc3c7e) and *after* (327a1472). Each is a release build with its own settings and profile.
Each section had an AMD EPYC virtual machine of 32 cores to itself. The machines differ by up to 10%, so compare only within a table. The builds ran by turns, on the same fresh seeds.

    hawser lab scenarios/scale/250-cranes-both-ways.toml --seconds 22 --interface ring --seed N

The fibre is cut at 10 s. Times are µs of a processor for each message. A thread's load is from the kernel's `schedstat`, for five seconds of the cut. "Stolen" is what the hypervisor took. A run that failed is bold. **No run had a breach.**

## Before and after: 250 cranes

Seeds 81061 to 81063. The limits are those of [the earlier table](where-the-time-goes.md): the kernel's measured time, and a calculated floor for our code.

| rings | the limit | 0.3.0 | before | after | after, of 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| the centre | 3.4 | 11.37, 11.15, 11.28 | 7.71, 7.77, 7.61 | 7.62, 7.53, 7.47 | 0.67 |
| the relays | 4.6 | 8.55, 8.31, 8.72 | 8.66, 8.58, 8.60 | 8.60, 8.49, 8.43 | 0.99 |
| the cranes | 5.5 | 14.56, 14.50, 14.64 | 13.11, 13.13, 13.09 | 13.02, 13.08, 13.01 | 0.89 |
| all roles | 13.5 | 34.5, 34.0, 34.6 | 29.5, 29.5, 29.3 | 29.2, 29.1, 28.9 | 0.84 |
| video missed, % | 0.01 in the simulator | **0.67, 7.7, 9.6** | 0.038, 0.066, 0.025 | 0.019, 0.021, 0.027 | |
| by the worst crane, % | | 3.4, 31, 47 | 0.18, 0.42, 0.14 | 0.18, 0.095, 0.23 | |
| commands missed, % | | 0.18, 1.4, 0.46 | 0.068, 0.050, 0.034 | 0.017, 0.019, 0.046 | |
| video's delay, ms: median; 99% | 8 on the fibre, 25 on 5G, 40 for a burst | 32 to 33; 52 to 55 | 32; 50 | 32; 50 | |
| the commands' | the same | 30; 47 to 51 | 29; 45 | 29; 44 to 45 | |
| bytes on the radios, for each byte | | 2.74, 2.60, 2.65 | 2.20, 2.26, 2.31 | 2.34, 2.13, 2.23 | |
| private memory, MiB: the centre; the cranes | | 167; 138 | 157; 140 | 157; 141 | |
| stolen, % | | 0.6, 4.9, 1.5 | 1.3, 3.6, 0.3 | 0.4, 0.7, 1.1 | |

| UDP gateways, seeds 81065 to 81067, nothing stolen | 0.3.0 | before | after |
| --- | --- | --- | --- |
| the centre | 13.54, 13.69, 13.62 | 10.23, 10.44, 10.25 | 10.19, 10.24, 10.08 |
| the relays | 7.47, 7.51, 7.58 | 7.84, 7.88, 7.85 | 7.71, 7.82, 7.75 |
| the cranes | 15.06, 15.10, 15.14 | 14.29, 14.44, 14.33 | 14.25, 14.39, 14.19 |
| video missed, % | **4.4, 6.6, 5.9** | 0.021, **0.050**, 0.018 | 0.021, 0.024, 0.016 |
| by the worst crane, % | 58, 78, 76 | 0.19, 0.33, 0.20 | 0.11, 0.11, 0.11 |
| commands missed, % | 0.23, 0.24, 0.23 | 0.068, 0.074, 0.055 | 0.061, 0.069, 0.055 |

0.3.0 was overloaded in both tables, so its column is not like for like. The one failure of *before* is that of one group's commands, at 99.83%.

An earlier machine, with under 0.8% stolen, had these on the seeds 81011 to 81013:

| | the centre | the relays | the cranes | video missed, % | by the worst crane |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 10.69, 10.75, 11.14 | 8.50, 8.39, 8.35 | 14.05, 14.28, 14.61 | 0.038, **1.1, 3.3** | 0.18, 12, 36 |
| before | 7.23, 7.40, 7.60 | 8.58, 8.61, 8.58 | 12.71, 13.23, 13.33 | 0.072, 0.032, **0.083** | 0.34, 0.33, 0.62 |

## Where the time goes

`scripts/where-time-goes`, once for each build, with at most 0.1% stolen. Each cell is 0.3.0; before; after. The first two passed. The last failed, with 0.015% missed and 0.16% at the worst crane, and its reason was not kept.

| % | the centre | the relays | the cranes |
| --- | --- | --- | --- |
| in our code | 82; 77; 77 | 39; 34; 35 | 67; 62; 61 |
| the kernel: sending | 5; 6; 6 | 31; 34; 33 | 24; 28; 28 |
| receiving | 5; 9; 9 | 24; 26; 26 | 4; 5; 5 |
| going to sleep and waking | 6; 7; 7 | 4; 4; 3 | 4; 4; 5 |
| the median thread runs | 68; 45; 45 | 45; 44; 44 | 88; 81; 80 |
| **the fullest thread** | 78; 51; 50 | 51; 60; 60 | **98; 88; 87** |
| a thread waits for a core, at most | 19; 18; 17 | 20; 18; 17 | 12; 10; 11 |

Nothing uses a disk. The functions that take most, in % of their role's time *after*, with all that is inlined in them:

- **The centre:** `give_all` 14.9, `turn` 11.7, `poll_transmit` 7.1, `handle_record` 6.8, the kernel's copy 5.8, the cipher 4.0, `memmove` 3.9, `read_socket` 3.4, `serve_unless_deferred` 2.9, the kernel's unlocking 2.7, `send_due` 2.7, the rings' `handle_event` 2.0, the MAC 1.8, the field's arithmetic 1.5, switching tasks 1.3.
- **The cranes:** `poll_transmit` 11.3, `turn` 11.0, the field's arithmetic 5.3, the kernel's copy 5.0, `handle_record` 4.2, the rings' `feed` 4.1, the kernel's unlocking 3.6, `give_all` 3.5, the tags 2.6, `send_due` 2.6, `memmove` 2.3, `route` 2.2, the MAC 1.1, `serve_unless_deferred` 1.0.

## The largest port

The same scenario with `--no-proxies --streams N`, so each process also plays its links. At most 0.2% was stolen. The lab puts 32 cranes on a thread, which fills it. The rows with 24 have `--group-size 24 --pps-per-thread 50000`.

| build | cranes | on a thread | passed | video missed, % | by the worst crane | commands | the machine is busy, % | the cranes' fullest thread, % | µs, all roles |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 320 | 32 | 0 of 3 | 0.13, 0.16, 0.066 | 0.41, 9.8, 1.6 | 0.048, 0.086, 0.080 | 70 to 75 | 91, 99, 98 | 31.6, 33.5, 33.9 |
| before | 360 | 32 | 1 of 1 | 0.033 | 0.35 | 0.065 | 80 | 89 | 31.9 |
| before | 360 | 24 | 1 of 1 | 0.025 | 0.27 | 0.036 | 82 | 73 | 32.9 |
| before | 400 | 32 | 0 of 3 | 0.56, 1.3, 7.5 | 3.9, 7.8, 52 | 0.42, 0.98, 2.0 | 88 to 94 | 88, 82, 89 | 31.4, 33.0, 33.8 |
| before | 500 | 32 | 0 of 1 | 4.7 | 25 | 1.0 | 97 | 75 | 27.7 |
| after | 320 | 24 | **3 of 3** | 0.0066, 0.020, 0.0075 | 0.16, 0.39, 0.068 | 0.019, 0.0062, 0.0085 | 77 to 78 | 79, 81, 82 | 34.7, 34.8, 35.1 |
| after | 360 | 24 | 0 of 3 | 0.084, 0.055, 0.043 | 0.75, 0.73, 0.30 | 0.084, 0.059, 0.057 | 83 to 84 | 72, 72, 73 | 33.2, 33.2, 33.2 |
| after | 400 | 24 | 0 of 3 | 0.22, 0.18, 0.19 | 1.1, 1.0, 1.2 | 0.18, 0.17, 0.11 | 88 to 92 | 76, 72, 72 | 32.8, 32.2, 31.4 |
| after | 500 | 24 | 0 of 1 | 11 | 70 | 1.4 | 99 | 62 | 28.4 |

The two builds had different machines here, and *before* did not play 320 with 24 on a thread. So that pass may be the setting's gain, and not the code's. At 360, two runs failed by their worst crane, and two by one group's commands, at 99.89 and 99.8998%.

**Why the last were last.**

- **With 32 cranes on a thread, a thread of the cranes' side fills first.** The streams that miss are neighbours on one such thread. A real crane has a thread of its own.
- **Placing connections by id is not the limit.** At 320 the cranes' threads run 86 to 99% of the time, but for the last two, whose cranes are nearly idle. The centre's are less even, from 31 to 68%, and none is near full.
- **The first second has most of the misses** near the limit: 44 to 74% of them at 360 and 400, *after*. The cut's second has 13 to 25%.
- **From 400 on the machine is full.** Threads wait for a core for 17 to 32% of the time at 400, and 45% at 500.

**What stands in the way of 500.** They send 0.95 million messages a second, so 32 cores have 34 µs for each. The lab's applications take 5, and the roles with their links 32. Runs passed only with the machine at most 82% busy, which leaves the roles about 22.

**Losses that were reported late** came only with overload or stolen time. *Before* had 96 in one run of 400, and *after* 323 at 500. With proxies, once each, 0.3.0 and *before* had none at 320, where they missed 6.2 and 0.87%. At 400 they missed 18 and 16%, and had 874 and **14,868**. That is not traced.

### The first second

Messages missed in it by *before*, in runs of 3 s on the seeds 81030 to 81034. It missed none in the next two seconds.

| | 250, with proxies | 320, without |
| --- | --- | --- |
| as it is | 0, 1,977, 0, 1,130, 29 | 1,642, 2,793, 0, 6, 323 |
| with no huge pages | 524, 0, 0, 0, 1 | 863, 372, 1,055, 151, 323 |
| with `glibc.malloc.top_pad` at 8 MiB | 2,962, 0, 0, 0, 0 | 361, 1,602, 0, 817, 2,993 |
| 0.3.0 | 47,938, 14,063, 34,164, 40,139, 12,011 | |
| 0.3.0 in the newer lab | 18,368, 40,407, 36,269, 48,075, 19,627 | |

We first took these misses for new since 0.3.0, which was wrong. Two profiled runs missed 23 and 15,318. In them the cranes' fullest thread ran for 87 to 100 ms of each tenth of that second, the centre's for at most 79, and the relays' for 69.
Page faults take 9% of the cranes' time in the first tenth, and at most 1% later. Calls that map memory take them about 100 ms, once. Neither remedy ends the misses.

## Each change alone

**The profile.** Seeds 81051 to 81053. The first had 2 to 10% stolen, and the others at most 1.7%.

| | the centre | the relays | the cranes | video missed, % |
| --- | --- | --- | --- | --- |
| before, with its stale profile | 7.89, 7.20, 7.25 | 8.80, 8.48, 8.55 | 12.53, 12.69, 12.87 | **2.3**, 0.020, 0.012 |
| with none | 7.79, 7.67, 7.68 | 8.10, 8.46, 8.51 | 12.99, 13.31, 13.36 | **0.35**, 0.015, 0.013 |
| with a training that went wrong | 7.69, 7.71, 7.71 | 8.40, 8.51, 8.52 | 13.04, 13.09, 13.37 | 0.029, 0.029, 0.012 |
| bb339415, with the relays' steps and no profile | 7.93, 7.64, 7.80 | 8.11, 8.34, 8.46 | 12.91, 13.24, 13.48 | **1.1**, 0.014, 0.014 |

The stale profile still gained 6% at the centre and 4% at the cranes. The training had the `llvm-profdata` of another LLVM, and its build is as slow as one with no profile; adfb1786 now stops that. So a fresh profile was not timed alone. It is within the 1 to 2% between *before* and *after*.
[The relays' steps](../decisions/a-relays-crossings.md) gain about 1%.

**[The trials at the ends](../decisions/what-is-left-at-the-ends.md),** with no profile, 12 s, the cut at 2 s, and the seeds 81021 to 81023. A star marks 3 to 9% stolen. The machine drifted by 2%. Most of these runs failed, whatever the switch: those without a star mostly by a group's commands, just under 99.9%.

| 4bb68989's switches | the centre | the cranes | video missed, % | commands | the commands' median delay in the last two, ms |
| --- | --- | --- | --- | --- | --- |
| none | 9.15\*, 8.30, 8.10 | 13.74, 13.85, 13.68 | 2.2, 0.024, 0.019 | 1.1, 0.077, 0.056 | 30.7, 30.5 |
| solve only at the poll | 8.70\*, 8.27, 8.24 | 13.81, 13.90, 13.75 | 1.3, 0.031, 0.022 | 1.0, 0.070, 0.074 | 30.7, 30.6 |
| the same for dense rows only | 8.76\*, 8.42, 8.18 | 13.91, 14.07, 13.69 | 0.66, 0.052, 0.021 | 0.59, 0.080, 0.060 | 30.8, 30.5 |
| a repaired message shortens no turn | 8.55, 8.63, 8.33 | 13.88, 14.01, 13.78 | 0.13, 0.041, 0.029 | 0.14, 0.11, 0.075 | 31.0, 30.7 |
| and 2 ms of reading in a turn | 8.51, 8.65, 8.40 | 13.91, 13.96, 13.84 | 0.10, 0.045, 0.021 | 0.14, 0.12, 0.074 | 30.8, 30.5 |
| and rounded turns | 8.31, 8.13, 7.95 | 13.98, 13.96, 13.97 | 0.070, 0.028, 0.025 | 0.14, 0.063, 0.082 | 31.2, 31.1 |
| and 4 ms between readings | 7.49, 7.63, 7.30 | 13.96, 14.05, 13.98 | 0.043, 0.041, 0.037 | 0.097, 0.11, 0.097 | 32.0, 31.8 |
| fetch fewer of the clock's samples | 8.53, 8.38, 8.27 | 13.91, 13.89, 13.91 | 0.048, 0.050, 0.022 | 0.092, 0.089, 0.072 | 30.8, 30.7 |
| no footprints | 8.81, 8.83, 8.30 | 14.05, 14.01, 13.68 | 0.032, 0.037, 0.019 | 0.071, 0.091, 0.058 | 30.8, 30.3 |
| the commit ed222308 | 8.49, 8.52, 8.23 | 13.94, 14.01, 13.72 | 0.036, 0.038, 0.020 | 0.074, 0.083, 0.073 | 31.0, 30.6 |
| its child 110fe077, since reverted | 8.50, 8.49, 8.20 | 14.07, 13.99, 13.73 | 0.055, 0.031, 0.024 | 0.098, 0.10, 0.035 | 31.0, 30.7 |
| 5f0a9dbc, with steps at the relays | 8.29, 8.50, 8.18 | 13.99, 14.06, 13.65 | 0.029, 0.044, 0.030 | 0.085, 0.094, 0.076 | 30.9, 30.5 |

In the last row the relays took 8.37, 8.53 and 8.39, for ed222308's 8.59, 8.68 and 8.48.

ac20869c flips sixteen switches at random every 100 ms. These are from two runs of 100 s with 200 cranes, thin LTO and no profile. Each is the change in %, at the centre (± 0.2) and the cranes (± 0.1).

| switch | % | switch | % |
| --- | --- | --- | --- |
| `lazy_dense`, which is kept | **-1.3**; -0.1 | `no_deliv_fp` | +1.2; +0.2 |
| `cliff` | **-2.5**; -0.2 | `no_tick_fp` | -0.4; -0.5 |
| `dense_pf` | +0.1; -0.5 | `no_ctl_fp` | +0.1; -0.1 |
| `usual_slack` | -0.1; -0.1 | `no_report_fp` | -0.1; 0.0 |
| `prepare` | -0.1; 0.0 | `no_visit_fp` | 0.0; -0.1 |
| `one_wake` | -0.2; +0.1 | `no_samples_fp` | -0.1; +0.1 |
| `read_2ms` | -0.2; -0.2 | `no_timer_fp` | +0.2; 0.0 |
| `cmd_fp_lasting` | 0.0; 0.0 | `no_ring_pf` | +0.4; -0.1 |

## Other loads and interfaces

`250-cranes` on the seeds 81071 to 81073. The first rows have `--streams 128 --seconds 12`, and no trunks. The next have 8 streams for 2 s, missed nothing, and give all roles' time.
The tunnel carried 10,000 datagrams a second from `iperf3` over one veth, and lost none. Its times are both services'.

| µs a message | before | after |
| --- | --- | --- |
| 128 streams: the receiver | 9.64, 8.99, 9.44 | 7.95, 8.57, 8.26 |
| the relays | 15.19, 14.67, 12.22 | 13.13, 13.67, 13.82 |
| the sender | 12.39, 13.48, 12.71 | 11.54, 12.21, 11.88 |
| missed, % | **0.91, 0.021, 25** | 0.0097, 0.011, 0.0076 |
| stolen, % | 0.4, 9.5, 38 | 0.3, 4.7, 7.3 |
| rings, 64 bytes | 36.9, 34.9, 37.8 | 33.2, 35.4, 30.1 |
| 9,000 bytes | 402, 286, 318 | 311, 289, 306 |
| UDP gateways, 64 bytes | 34.9, 38.1, 41.0 | 38.6, 37.9, 33.8 |
| 9,000 bytes | 275, 303, 298 | 297, 306, 303 |
| the tunnel, 64 bytes | 20.4, 22.1, 25.6 | 23.5, 24.7, 23.2 |
| 1,100 bytes | 24.3, 29.1, 28.4 | 30.3, 28.4, 26.2 |
| the tunnel on another machine, 64 bytes | 23.0, 28.2, 27.1 | 23.6, 31.1, 26.4 |
| 1,100 bytes | 23.9, 31.3, 29.5 | 26.8, 32.4, 29.4 |

These runs vary by 20%, so they show only that nothing has got much slower. With 128 streams *before* had more time stolen, and the machine's first run, so that difference is no gain of the code. An earlier set of those runs, with 0.3.0, was lost to a mistake in reading the reports.

**The library and the bindings are not compared.** `scripts/time-interfaces` did not start for *after*, whose build had reached its time limit.

## A machine that was not quiet

The first machine lost 1 to 55% of its time to the hypervisor. These runs show what that costs, and that no message was wrong even then.

| build and cranes | stolen, % | video missed, % | losses reported late |
| --- | --- | --- | --- |
| 0.3.0, 250 | 37, 55, 21 | 67, 100, 29 | 39,537, 362,170, 8,940 |
| before, 250 | 50, 32, 6.7, 4.2 | 90, 42, 4.2, 1.9 | 123,938, 24,812, 0, 0 |
| 0.3.0 and before, 320 | 30 and 28 | 70 and 55 | 18,034 and 71,819 |
| before, no proxies: 320 | 1.0, 27, 17 | 0.042 (the only pass), 25, 13 | 0, 710, 201 |
| 320, with 20 on a thread | 6.3 | 1.7 | 0 |
| 400 | 6.1, 13 | 8.2, 25 | 219, 782 |
| 400, with 25 on a thread | 27 | 48 | 54,418 |
| 500 | 5.2, 18 | 29, 58 | 21,082, 79,500 |
