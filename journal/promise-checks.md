# Every check of the promises

An engineer who wrote none of the code runs each node as its own process, records what clients send and get back while nodes fail under load, and holds the record to [the promises](promises.md).
Every run is here, the bad ones too. No run was repeated to get a pass.

| checker | what it plays |
| --- | --- |
| the stream check | 35 cases of cuts, bursts, restarts, relays, stalls and overloads, with 8 to 48 cranes |
| the hand-over check | 42 fixed cases of hand-over, the tunnel and two-way UDP, and five seeds of random faults |
| the fault cases | 18 random cases: a crane's disk and reboots, reloads and orderly stops, and clocks |

*Spoiled* means that a rate or a time was missed only near a stall of the checker or the machine, which shows nothing either way. Safety is never spoiled.

## Before this record, at 2b92335

The stream check ran twice on another machine, with an EPYC processor. No safety promise was broken in 37 million deliveries. Timing was spoiled in 20 of 30 cases, and then in 14 of 34.
P7 to P10, P14, P26, P27, P32 and P34 were broken, and P31 in a case that ran by itself. These runs are *the first machine* below.

## 2027-01-05, at 2b92335: the baseline

A release build, on a virtual machine with 32 cores of an Intel Xeon and Linux 7.3. Builds and tests ran on the other cores, with a load average of 8 to 29.

### The stream check

One run of 9 min 50 s on ten cores. **Timing was spoiled in 21 of 35 cases,** by stalls of up to 30 ms. That spoiled one verdict: P7 in `cut-often`. The self-test caught all 25 false records.

**No safety promise was broken.** These held: P1 to P6, P11 to P13, P15 to P17, P19 to P25, P28, P30, P33, P36, P43, P57 and P63. Percentages below are misses, and the limit is 0.1%.

| broken | case | here | the first machine |
| --- | --- | --- | --- |
| P7 | `slow-alone` | 0.11% at 400 a second, and 0.22% at 100 | 0.12% and 0.22% |
| P7 | `cut-fibre`, `cut-at-centre`, `cut-one-way` | single slow streams, 0.13 to 0.25% | the same, and `cut-often` |
| P8 | `fades-10ms` | worst video 0.104%, worst slow stream 0.16% | 0.12% and 0.17% |
| P8 | `fades-40ms` | all video 0.23%, the worst 0.62% | 0.24% and 0.61% |
| P8 | `random-bursts` | **one video 0.109%,** with a mean of 0.033%; one slow stream 0.18% | video held, at 0.015% |
| P9 | `long-cut-fleet`, with no claim | 1.65% | 1.56% |
| P10 | `transfer-heavy` | 0.81% | 0.85% |
| P14 | both `stalls-` cases of a receiver, and four `overload-` cases | reports took up to 171 ms in stalls, and 3.3 s in overloads | much the same |
| P26 | `stalls-receiving`; `stalls-busy` | **1.1 s; 1.9 s** to resume | held; 0.97 s |
| P27 | `two-paths-fibre` | 1.53%, against 0.11% for the cut | 1.44% against 0.09% |
| P31 | `overload-collapse`; `overload-deep` | the alarm came after **5.8 s**; 7.1 s | 0.7 s; 7.2 s |
| P32 | `overload-receiving`, `-crowded`, `-collapse`, `-deep` | 2.7, 2.1, **86** and 93% of the commands | 2.8, 1.9, 5.1 and 93% |
| P34 | `stalls-receiving`; `stalls-busy` | **14%; 28%** of the video, and 0.13% of the commands in the second | 0.17%; 4.4% |

The same promises are broken as on the first machine. The cases of stalls and overloads are much worse here. They were sized for the first machine's cores, so slower cores are the likely cause; that was not measured.
The video of `random-bursts` is new. It missed 57 messages where 52 are allowed, and the checker blamed none of them on a stall, although that case's timing was spoiled.

### The hand-over check

One run of 2 min 34 s. All 30 cases of the known bugs H1 to H16 were **broken**, which breaks P2, P23, P29, P40 to P43, P45, P47, P49, P62 and P63.
The 12 controls and the five seeds held, and the judge caught all ten false records. Nothing was new.

### The fault cases

They are new, and were written for the known bugs. Each group has a control with no hard fault, and all three controls held.

| cases | result | bugs |
| --- | --- | --- |
| five `disks-` cases | **broken:** the crane changed to a console with no right to it, 1 to 10 times in about 20 restarts | H1, H2 |
| `reloads-singly`, `-stops`, `-overlapping`, `-far`, `-replaced` | **broken:** the ends disagreed on the end of 279 of 482 epochs | R3 |
| `reloads-stops`, `-overlapping` | **broken:** 25 times a stream that stopped left datagrams neither numbered nor refused | R4 |
| `reloads-replaced` | **broken:** 112 frames came outside their epoch | R2 |
| `clocks-suspended`, `-hidden`, `-hidden-briefly`, `-slewed`, `-all` | **broken:** messages were silently late, by up to 2 s | N1, N2, N11 |

The first run of the `reloads-` cases had two faults of the rig: it cut long names of senders short, and two threads shared a temporary file. They gave false findings, also in the control.
Both were mended with no change of a seed, a limit or the timing, and those cases were played again. The table has the second run. `reloads-replaced` was added after it, since no case had shown R2.

## 2027-01-05, on unfinished builds

The fault cases ran on builds of the fixes while those were being written, to see that their judges can also pass. These builds are not commits, so they give no verdict. The machine was the same.

| build | cases | result |
| --- | --- | --- |
| hand-over | the six `disks-` cases, and again with each seed raised by 1 | all 12 held. The crane waited for over 4 s 13 times, never without an alarm or a slow disk |
| reloads | the six `reloads-` cases, and again with each seed raised by 1 | all 12 held |
| clocks, with the fix of N1 and N2 | the six `clocks-` cases | the three with hidden pauses were **broken** (N11). The others held |
| clocks, later, with a fix of N11 | the same | `clocks-hidden-briefly` was **broken:** 284 messages were silently late, after 3 of its 24 hidden pauses. The others held |

## 2027-01-05, stalls and overloads at 6e9d903

A second engineer played the `overload-` and `stalls-` cases with release builds of 6e9d903, its parent and 2b92335, by turns. Cases were repeated to compare the builds, and all 59 runs are below. **No safety promise was broken.**

**These runs are noisy.** They had five cores, where the baseline had ten, so the cranes and relays shared two and were often overloaded before the centre. The other cores had a load of about 90, and timing was spoiled in 52 runs.
A star marks a run that began while another program was on one of the five cores. Others may have come later.

- **The worse recovery of `overload-receiving` and `overload-deep` did not come again.** P33 held in every run of both.
- `overload-deep` and `overload-collapse` are much better: at most 2.1% of the commands missed, against 67 to 98%. P14 is still broken, and P32 nearly always.
- **`overload-sending` is worse.** The commands missed 3 to 21%, against 0.03 to 7% for the two older builds. P33 was broken in five runs of seven, against one of nine. It was also broken once each in `overload-crowded` and `overload-collapse`, by uploads.
  One cause of its late alarms was [found in the simulator and mended](bug-D2-passing-stall-pauses-streams.md#the-attack). **The misses after the peak are not explained.** The largest came 4 to 5 s after it, with no new alarm at the centre, and in some runs a relay was overloaded then.
- The receivers' `stalls-` cases fail with every build, and in three pairs of four 6e9d903 missed more video and reported more losses late. That is not explained either.
- The *trial* is a debug build in which rules could be switched off. *Mended* has no excuse for a stall. *Five rules off* also lacks the longer turn, the larger step, the estimator's changes and the order of O6. It broke P33 in every form, so it shows no cause.

**These cases must be played again on ten idle cores.** Video and commands are the percentages missed in the fault. The alarm is the time to it in ms, or the lines of it. *After* is P33's video, commands and uploads.

| case | began | build | video | commands | alarm | after | late reports | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-collapse` | 13:36 | 6e9d903 | 88 | 2.1 | 366 | 0, 0, 0.29 | 19,658 | P14, P32, P33 |
| `overload-collapse` | 13:36 | 2b92335 | 88 | 67 | 5291 | 0, 0, 0 | 261,404 | P14, P31, P32 |
| `overload-collapse` | 13:42* | 2b92335 | 100 | 98 | none | 0, 0, 0 | 537,450 | P14, P31, P32 |
| `overload-collapse` | 13:42 | 6e9d903 | 84 | 0.083 | 581 | 0, 0, 0 | 53,768 | P14 |
| `overload-crowded` | 13:37 | 6e9d903 | 69 | 1.9 | 297 | 0.09, 0, 1.3 | 6,938 | P14, P32, P33 |
| `overload-crowded` | 13:37 | 2b92335 | 96 | 89 | 2243 | 0, 0, 0 | 147,458 | P14, P31, P32 |
| `overload-crowded` | 13:41* | 2b92335 | 81 | 42 | 1327 | 0, 0, 0 | 136,729 | P14, P32 |
| `overload-crowded` | 13:41* | 6e9d903 | 78 | 0.42 | 523 | 0, 0, 0.042 | 35,560 | P14, P32 |
| `overload-crowded` | 13:44 | 6e9d903 | 82 | 8.8 | 440 | 0, 0, 0.045 | 22,211 | P14, P32 |
| `overload-crowded` | 13:45 | 2b92335 | 75 | 1.6 | 766 | 0, 0, 0.042 | 6,360 | P14, P32 |
| `overload-deep` | 13:35* | 6e9d903 | 92 | 0.075 | 0 | 0, 0, 0 | 19,680 | P14, P32 |
| `overload-deep` | 13:35 | 2b92335 | 100 | 94 | 625 | 0, 0, 0 | 1,013,023 | P14, P32 |
| `overload-deep` | 13:42 | 2b92335 | 100 | 96 | 7518 | 0, 0, 0 | 1,040,508 | P14, P31, P32 |
| `overload-deep` | 13:43 | 6e9d903 | 90 | 0.2 | 541 | 0, 0, 0 | 186,846 | P14, P32 |
| `overload-receiving` | 13:34* | 6e9d903 | 94 | 19 | 235 | 0, 0, 0 | 168,395 | P14, P32 |
| `overload-receiving` | 13:34* | 2b92335 | 87 | 1.7 | 2519 | 0, 0, 0 | 132,428 | P14, P31, P32 |
| `overload-receiving` | 13:40* | 2b92335 | 85 | 0.94 | 305 | 0, 0, 0 | 55,614 | P14, P32 |
| `overload-receiving` | 13:40* | 6e9d903 | 88 | 2.5 | none | 0, 0, 0 | 141,704 | P14, P31, P32 |
| `overload-receiving` | 13:43 | 6e9d903 | 97 | 57 | none | 0, 0, 0 | 408,842 | P14, P31, P32 |
| `overload-receiving` | 13:43 | 2b92335 | 99 | 68 | none | 0.078, 0.093, 0 | 532,786 | P14, P31, P32 |
| `overload-receiving` | 13:49 | its parent | 98 | 67 | none | 0, 0, 0 | 425,132 | P14, P31, P32 |
| `overload-receiving` | 13:49 | 6e9d903 | 97 | 60 | none | 0, 0, 0 | 453,126 | P14, P31, P32 |
| `overload-sending` | 13:37* | 6e9d903 | 82 | 12 | 2729 | 0.014, 0, 0.049 | 10,496 | P14, P31, P32 |
| `overload-sending` | 13:38 | 2b92335 | 72 | 2.7 | 118 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:40* | 2b92335 | 63 | 0.34 | 98 | 0, 0, 1.1 | 0 | P32, P33 |
| `overload-sending` | 13:41* | 6e9d903 | 79 | 7.5 | 109 | 7, 1.4, 11 | 0 | P32, P33 |
| `overload-sending` | 13:44 | 6e9d903 | 69 | 3.7 | 163 | 13, 6.4, 17 | 0 | P32, P33 |
| `overload-sending` | 13:44 | 2b92335 | 57 | 1.5 | 114 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:45 | its parent | 67 | 0.05 | 107 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:46 | 6e9d903 | 74 | 20 | 4265 | 0, 0, 0 | 124,691 | P14, P31, P32 |
| `overload-sending` | 13:47 | 6e9d903 | 84 | 5.2 | 751 | 0, 0, 0.3 | 0 | P32, P33 |
| `overload-sending` | 13:47 | its parent | 68 | 1.4 | 96 | 0.0017, 0, 0.0069 | 0 | P32 |
| `overload-sending` | 13:48 | 2b92335 | 59 | 0.025 | 87 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:48 | its parent | 68 | 4.7 | 98 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:48 | 6e9d903 | 75 | 21 | 82 | 0.031, 0.031, 0.91 | 5,612 | P14, P32, P33 |
| `overload-sending` | 13:49* | 6e9d903 | 71 | 3.4 | 374 | 16, 12, 30 | 2,837 | P14, P32, P33 |
| `overload-sending` | 13:49 | its parent | 59 | 1.2 | 87 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:50* | 2b92335 | 77 | 7 | 69 | 0, 0, 0 | 0 | P32 |
| `overload-sending` | 13:53 | trial: mended | 77 | 5.2 | 137 | 2.8, 2.5, 3.3 | 0 | P32, P33 |
| `overload-sending` | 13:54 | trial: as 6e9d903 | 78 | 3.4 | 98 | 1.3, 1.1, 0.18 | 25 | P14, P32, P33 |
| `overload-sending` | 13:54 | trial: mended | 83 | 18 | 436 | 1.3, 0.91, 14 | 0 | P32, P33 |
| `overload-sending` | 13:54 | trial: five rules off | 89 | 28 | 310 | 0.46, 0.11, 9 | 82,957 | P14, P32, P33 |
| `overload-sending` | 13:55 | trial: mended | 80 | 11 | 2630 | 14, 7.8, 26 | 895 | P14, P31, P32, P33 |
| `overload-sending` | 13:55 | trial: as 6e9d903 | 73 | 2.7 | 182 | 16, 9, 32 | 22 | P14, P32, P33 |
| `overload-sending` | 13:55 | trial: mended | 79 | 1.6 | 293 | 0.055, 0, 0.4 | 755 | P14, P32, P33 |
| `overload-sending` | 13:56 | trial: five rules off | 82 | 2 | 94 | 0.031, 0.021, 1.1 | 0 | P32, P33 |
| `overload-sending` | 13:56 | trial: as 6e9d903 | 79 | 0 | 547 | 0.047, 0.01, 18 | 0 | P32, P33 |
| `overload-sending` | 13:56* | trial: mended | 80 | 0 | 426 | 0, 0, 0.2 | 0 | P32, P33 |
| `overload-sending` | 13:57 | trial: as 6e9d903 | 89 | 22 | 438 | 0.028, 0, 4.2 | 1 | P14, P32, P33 |
| `stalls-busy` | 13:35* | 6e9d903 | 43 | 8.5 | 0 lines |  | 9,860 | P14, P34 |
| `stalls-busy` | 13:36 | 2b92335 | 39 | 6.9 | 0 lines |  | 216 | P14, P34 |
| `stalls-busy` | 13:50 | its parent | 64 | 12 | 126 lines |  | 21,153 | P14, P26, P34 |
| `stalls-busy` | 13:51* | 6e9d903 | 48 | 15 | 56 lines |  | 2,984 | P14, P26, P34 |
| `stalls-receiving` | 13:38 | 6e9d903 | 44 | 7.8 | 0 lines |  | 13,891 | P14, P26, P34 |
| `stalls-receiving` | 13:38 | 2b92335 | 39 | 5.3 | 0 lines |  | 293 | P14, P34 |
| `stalls-receiving` | 13:46 | its parent | 41 | 12 | 0 lines |  | 9,373 | P14, P26, P34 |
| `stalls-receiving` | 13:46 | 6e9d903 | 54 | 20 | 50 lines |  | 65,467 | P14, P26, P34 |
| `stalls-sending` | 13:39 | 6e9d903 | 13 | 1.3 | 0 lines |  | 0 | P34 |
| `stalls-sending` | 13:39* | 2b92335 | 22 | 4 | 0 lines |  | 0 | P34 |

`stall-lab.py` has the first cases of D1 to D4. Each was played once with each build. By mistake, two copies had run at once on the same cores before that; those twelve runs are in brackets. No run had a breach.

| arguments | build | % missed | alarms | late reports | % of commands |
| --- | --- | --- | --- | --- | --- |
| `receiver 32 10 20 200` | 6e9d903 | 4.8 (54, 46) | 25 (98, 114) | 0 (0, 0) | |
| | 2b92335 | 1.2 (54, 57) | 6 (122, 104) | 0 (1,175, 1,664) | |
| `receiver 32 10 40` | 6e9d903 | 0 (40, 39) | 0 (103, 55) | 0 (0, 0) | |
| | 2b92335 | 0 (68, 38) | 0 (116, 88) | 0 (4,616, 3,989) | |
| `sender 40 0.78 1 --commands --spin` | 6e9d903 | 91 (100, 100) | 90 (98, 138) | 93,906 (502,579, 497,528) | 22 (98, 99) |
| | 2b92335 | 99 (100, 100) | 60 (42, 42) | 371,731 (476,320, 488,099) | 88 (98, 97) |
