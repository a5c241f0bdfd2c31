# Every check of the promises

An outside check runs each node as its own process, records what clients send and get back while nodes fail under load, and holds the record to [the promises](../reviews/promises.md).
Every run is here, the bad ones too. No run was repeated to get a pass.

| checker | what it plays |
| --- | --- |
| the stream check | 35 cases of cuts, bursts, restarts, relays, stalls and overloads, with 8 to 48 cranes |
| the hand-over check | 42 fixed cases of hand-over, the tunnel and two-way UDP, and five seeds of random faults |
| the fault cases | 21 random cases: a crane's disk and reboots, reloads and orderly stops, clocks, and the consoles' saved terms. The last three were added for the final check. Later came 15 timed cases of overloads, stalls and narrow paths, and 21 of takes, takeovers, releases, boots, paused gateways, pauses in turn and budgets |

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

A separate review played the `overload-` and `stalls-` cases with release builds of 6e9d903, its parent and 2b92335, by turns. Cases were repeated to compare the builds, and all 59 runs are below. **No safety promise was broken.**

**These runs are noisy.** They had five cores, where the baseline had ten, so the cranes and relays shared two and were often overloaded before the centre. The other cores had a load of about 90, and timing was spoiled in 52 runs.
A star marks a run that began while another program was on one of the five cores. Others may have come later.

- **The worse recovery of `overload-receiving` and `overload-deep` did not come again.** P33 held in every run of both.
- `overload-deep` and `overload-collapse` are much better: at most 2.1% of the commands missed, against 67 to 98%. P14 is still broken, and P32 nearly always.
- **`overload-sending` is worse.** The commands missed 3 to 21%, against 0.03 to 7% for the two older builds. P33 was broken in five runs of seven, against one of nine. It was also broken once each in `overload-crowded` and `overload-collapse`, by uploads.
  One cause of its late alarms was [found in the simulator and mended](../bugs/fixed/D2-passing-stall-pauses-streams.md#the-attack). **The misses after the peak are not explained.** The largest came 4 to 5 s after it, with no new alarm at the centre, and in some runs a relay was overloaded then.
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

## 2027-01-05, stalls and overloads at 3a4afe7, on ten cores

Three cases were played with release builds of 3a4afe7 and 2b92335, by turns, to compare them. All 42 runs are below, with the columns of the first table above. **No safety promise was broken.** The other cores had a load of up to 110.

**A star marks a run that shared its cores, by our mistake.** The final check was set to start when the code was frozen, and that came early. Its build, and then its stream check, ran on the same ten cores.

- **With cores of its own, `overload-sending` is not worse.** No command missed, and every promise held, with both builds.
- `stalls-receiving` is better: at most 0.14% of the video missed, against 1.2%, with no alarm and no late report.
- `stalls-busy` is **no better, and may be worse:** 13 to 17% of the video, against 0.07 to 18%. It was worse in three pairs of four, but reported no loss late (D1, D2).
- **On shared cores the newer build again did worse** in both such pairs of `overload-sending`, and for the commands in all three of `stalls-receiving`. The other load differed from run to run, so that proves nothing. It agrees with the runs on five cores (D3, D4).

| case | began | build | video | commands | alarm | after | late reports | broken | timing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-sending` | 14:04 | 2b92335 | 29 | 0 | 110 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:06 | 2b92335 | 52 | 0 | 71 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:08 | 2b92335 | 22 | 0 | 0 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:10 | 2b92335 | 49 | 0 | 94 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:13* | 2b92335 | 37 | 0 | 71 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:14* | 2b92335 | 43 | 0 | 0 | 0, 0, 0 | 0 | P32 | spoiled |
| `overload-sending` | 14:17* | 2b92335 | 69 | 0.19 | 112 | 0.0035, 0, 1.5 | 0 | P32, P33; P32 spoiled | spoiled |
| `overload-sending` | 14:04 | 3a4afe7 | 28 | 0 | 102 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:06 | 3a4afe7 | 56 | 0 | 62 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:08 | 3a4afe7 | 38 | 0 | 115 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:11 | 3a4afe7 | 31 | 0 | 83 | 0, 0, 0 | 0 | none | spoiled |
| `overload-sending` | 14:12 | 3a4afe7 | 49 | 0 | 83 | 0, 0, 0 | 0 | none | good |
| `overload-sending` | 14:15* | 3a4afe7 | 69 | 0 | 347 | 0.0017, 0, 0.52 | 693 | P14, P33 | spoiled |
| `overload-sending` | 14:17* | 3a4afe7 | 91 | 2.4 | 270 | 0.14, 0.062, 8.6 | 0 | P32, P33 | spoiled |
| `stalls-busy` | 14:06 | 2b92335 | 18 | 0.08 | 256 lines |  | 1,388 | P14, P26, P34 | spoiled |
| `stalls-busy` | 14:07 | 2b92335 | 16 | 0.11 | 240 lines |  | 388 | P14, P26, P34 | spoiled |
| `stalls-busy` | 14:10 | 2b92335 | 7 | 0.082 | 118 lines |  | 136 | P14, P26, P34 | spoiled |
| `stalls-busy` | 14:12 | 2b92335 | 0.068 | 0.12 | 0 lines |  | 0 | P34 | spoiled |
| `stalls-busy` | 14:14* | 2b92335 | 81 | 0.54 | 294 lines |  | 14,089 | P14, P26, P34 | spoiled |
| `stalls-busy` | 14:16* | 2b92335 | 43 | 5 | 148 lines |  | 20,162 | P14, P26, P34 | spoiled |
| `stalls-busy` | 14:18* | 2b92335 | 0.57 | 0.13 | 2 lines |  | 11 | P14, P34 | spoiled |
| `stalls-busy` | 14:05 | 3a4afe7 | 14 | 0.11 | 172 lines |  | 0 | P26, P34; P34 spoiled | spoiled |
| `stalls-busy` | 14:08 | 3a4afe7 | 17 | 0.091 | 236 lines |  | 0 | P26, P34 | spoiled |
| `stalls-busy` | 14:10 | 3a4afe7 | 13 | 0.084 | 198 lines |  | 0 | P34 | spoiled |
| `stalls-busy` | 14:12 | 3a4afe7 | 13 | 0.11 | 216 lines |  | 0 | P26, P34 | good |
| `stalls-busy` | 14:14* | 3a4afe7 | 71 | 0.81 | 220 lines |  | 243 | P14, P26, P34 | spoiled |
| `stalls-busy` | 14:16* | 3a4afe7 | 49 | 4.4 | 248 lines |  | 1,632 | P14, P26, P34; P14 spoiled | spoiled |
| `stalls-busy` | 14:18* | 3a4afe7 | 3.5 | 0.16 | 74 lines |  | 11,467 | P14, P26, P34 | good |
| `stalls-receiving` | 14:05 | 2b92335 | 0.4 | 0.29 | 2 lines |  | 109 | P14, P34 | spoiled |
| `stalls-receiving` | 14:07 | 2b92335 | 0.1 | 0.086 | 2 lines |  | 0 | P34 | spoiled |
| `stalls-receiving` | 14:09 | 2b92335 | 1.2 | 0.037 | 30 lines |  | 0 | P34 | spoiled |
| `stalls-receiving` | 14:11 | 2b92335 | 0.0021 | 0.084 | 0 lines |  | 0 | none | spoiled |
| `stalls-receiving` | 14:13* | 2b92335 | 19 | 0.62 | 242 lines |  | 4,869 | P14, P26, P34 | good |
| `stalls-receiving` | 14:15* | 2b92335 | 28 | 1.7 | 132 lines |  | 10,496 | P14, P26, P34 | spoiled |
| `stalls-receiving` | 14:18* | 2b92335 | 0.99 | 0.046 | 22 lines |  | 0 | P34 | good |
| `stalls-receiving` | 14:04 | 3a4afe7 | 0.11 | 0.17 | 0 lines |  | 0 | P34 | spoiled |
| `stalls-receiving` | 14:07 | 3a4afe7 | 0.019 | 0.071 | 0 lines |  | 0 | none; P34 spoiled | spoiled |
| `stalls-receiving` | 14:09 | 3a4afe7 | 0.14 | 0.073 | 0 lines |  | 0 | P34 | spoiled |
| `stalls-receiving` | 14:11 | 3a4afe7 | 0.015 | 0.046 | 0 lines |  | 0 | none | good |
| `stalls-receiving` | 14:13* | 3a4afe7 | 6.3 | 3.3 | 94 lines |  | 0 | P34 | good |
| `stalls-receiving` | 14:16* | 3a4afe7 | 62 | 2.9 | 216 lines |  | 2,907 | P14, P26, P34 | spoiled |
| `stalls-receiving` | 14:17* | 3a4afe7 | 20 | 2.8 | 124 lines |  | 32,309 | P14, P26, P34 | spoiled |

## 2027-01-05, at f9645b3: after the last fixes

A release build on the baseline's machine, made together with the GStreamer and Python libraries. **No safety promise was broken in any run, and no new kind of wrong answer was seen.**

### The stream check

It was played twice, because the first run was not valid: for its first five minutes, the comparison above ran on the same cores. The second run was decided before the first had ended, and it gives the verdicts. The self-test caught all 25 false records in both.

**The second run** had its ten cores to itself. Timing was spoiled in 15 of 35 cases, and no verdict was. These held: P1 to P6, P12, P13, P15 to P17, P19 to P26, P28, P30, P31, P33, P36, P43, P57 and P63. **P26 and P31 were broken in the baseline.**

| broken | case | here | the baseline | bug |
| --- | --- | --- | --- | --- |
| P7 | `slow-alone` | **0.16%** at 400 a second; commands **0.15%**. The other stream of 100 a second held, at 0.10% | 0.11%; 0.075%; 0.22% | K1 |
| P7 | `cut-fibre`, `cut-at-centre` | single slow streams, 0.25 and 0.18% | 0.25 and 0.14%, and `cut-one-way` | K1 |
| P7 | `cut-often` | **worse:** the slow streams 0.11%, the worst 0.28% | spoiled: 0.027%, the worst 0.16% | K1 |
| P8 | `fades-10ms`, `random-bursts` | the worst slow stream 0.16% in each. The video held | 0.16 and 0.18%, and one video in each | K1 |
| P8 | `fades-40ms` | all video 0.23%, the worst 0.62% | the same | K10 |
| P9 | `long-cut-fleet`, with no claim | 1.65% | the same | U3 |
| P10 | `transfer-heavy` | 0.62% | 0.81% | K5 |
| P11 | `upload-at-cut` | **new:** 18 commands, 0.16%, where 11 are allowed | held, with 7. The first machine had 55 and 11 | K1, by its short runs of misses |
| P14 | `overload-receiving`, `-crowded`, `-collapse`, `-deep` | **309,** 10,948, 14,585 and 159,491 late reports. The longest took **269, 302, 322** and 534 ms | 13, 16,890, 146,279 and 1,011,766; 149, 193, 294 and 3,321 ms. Also two `stalls-` cases | O9, D3 |
| P27 | `two-paths-fibre` | 1.60%, against 0.12% for the cut | 1.53% | K2 |
| P32 | `overload-crowded`, `-collapse`, `-deep` | 0.65, 0.94 and 1.9% of the commands. The last two had a second with no whole video | 2.1, 86 and 93%, and `overload-receiving` | D3, D4, O9 |
| P34 | `stalls-busy` | 2.0% of the video, and 36 lines of the alarm | 28%, and `stalls-receiving` | D1, D2 |

**`upload-at-cut` and `cut-often` were then played by turns with both builds,** twice each, to see whether the fixes had made them worse. These runs replace no verdict.
2b92335 breaks both promises too, so neither bug is new. The commands missed somewhat more with the fixes, 13 to 21 against 7 to 15 on this machine; so few runs cannot tell that from chance.

| build, in order | `upload-at-cut`: commands missed (P11) | `cut-often`: slow streams (P7) | spoiled timing |
| --- | --- | --- | --- |
| 2b92335 | 15, broken | 0.084%, broken | |
| f9645b3 | 13, broken | 0.064%, broken | |
| f9645b3 | 21, broken. The other streams' verdicts were spoiled | 0.033%, broken by one stream | both |
| 2b92335 | 9, held | 0.040%, broken by single streams | `cut-often` |

**The first run** had spoiled timing in 25 cases. Its first 17 cases shared their cores. The checker cannot see that, since its own threads have real-time priority, so it called these broken:

| broken | cases | worst |
| --- | --- | --- |
| P3 | `cut-often`, `cut-fibre`, `cut-at-centre`, `cut-microwave` | 1.9% |
| P4 | `relay-faults` | 8.1%, with no wrong data |
| P7 | the four of P3, `slow-alone` and `cut-one-way` | 1.3% |
| P8 | `fades-10ms`, `random-bursts` | 6.1% |
| P9 | `long-cut-fleet`, with no claim. With one it was spoiled | 2.3% |
| P10; P11 | `transfer-at-cut`; `upload-at-cut` | 0.18%; 6.7% |
| P14 | `relay-faults`, `restarts`, `storm`, `blackouts`, `upload-at-cut`, `cut-fibre`, `fades-10ms` | 544 ms |
| P23 | `storm` | 5.2 s to resume |
| P26; P36 | `restarts`, `storm`, `blackouts`; `restarts` | 7.8 s to resume; 29% |

The ends raised `overloaded` in the five of these cases whose logs were read. So this is what a host with too few cores does (D1 to D4, O9), and safety held there too. 2b92335 was not played in that way.

Its other 18 cases had their cores. They broke P8 (`fades-40ms`, 0.23%), P10 (`transfer-heavy`, 0.71%), P27 (1.31%) and P34 (`stalls-busy`, one video at 0.116%).
`overload-receiving`, `-crowded`, `-collapse` and `-deep` broke P14, with reports after up to 239, 399, 432 and 539 ms, and P32, with 0.40, 0.12, 3.7 and 0.75% of the commands.

### The other checks

Each ran once, up to three at a time on eight other cores, which builds and tests also used.

| check | result | at 2b92335 |
| --- | --- | --- |
| the hand-over check | all 42 cases and the five seeds held, and all ten false records were caught | 30 cases broken |
| the fault cases | all 21 held, and no excuse was used | 15 of the first 18 broken |
| the first cases of R2 to R12 | all 16 passed | they show those bugs |
| the first cases of N1 to N12 | all 20 passed | the same |
| the scripts of the attack on the trial patches | all passed | |
| the first cases of X2, X3, X6 and X7 | all four passed. Beside another user's 6,000 sockets, `drain --undo` took 5 s, and a `take` 0.04 s | they show those bugs |
| the sound cases of operations: P16, P22, P28, P38 and P64 to P67 | all 22 passed | |

**The `terms-` cases are new.** They kill the crane and all its consoles just after a command, and spoil all disks but one that knows of it. With 2b92335 the control held, and the crane obeyed a wrong console 8 and 9 times in the other two.
All three held with 3a4afe7, and again here. The only change to an older case is that `disks.judge` takes its judge's class as an argument. No second review has read the new cases.

**Not played:** the open parts of H1, H2, N1, N11, O1 and O2, false claims about clocks (N16), and a relay that lies. The README's known issues name their expected failures.

## 2027-01-05, at f9645b3 again: before the next fixes

The same release build, on ten cores of its own. The other cores had a load of 15 to 100. **No safety promise was broken.** One bug is new: [D11](../bugs/open/D11-one-long-stall-pauses-slow-streams.md).

### The stream check and the hand-over check

Each ran once. In the hand-over check all 42 cases and five seeds held, and all ten false records were caught.

In the stream check **timing was spoiled in 32 of 35 cases,** by stalls of up to 71 ms. That spoiled P11, P9 with a claim, and one stream of P7. The self-test caught all 25 false records. No promise is broken that held in the last run.

| broken | case | here | the last run | bug |
| --- | --- | --- | --- | --- |
| P7 | `slow-alone`; `cut-often`, `cut-fibre`, `cut-at-centre` | 0.13 to 0.26%; single slow streams, 0.18 to 0.26% | up to 0.16%; 0.28% | K1 |
| P8 | `fades-10ms`, `random-bursts` | one video 0.115%; the worst slow streams 0.16 and 0.48% | 0.16% | K1, K10 |
| P8 | `fades-40ms` | video 0.19 and 0.29%, the worst 0.61% | 0.23% | K10 |
| P9 | `long-cut-fleet`, with no claim | 1.97% | 1.65% | U3 |
| P10 | `transfer-heavy` | 0.63% | 0.62% | K5 |
| P14 | `overload-receiving`, `-crowded`, `-collapse`, `-deep` | 58, 40,181, 49,534 and 265,066 late reports, after up to 238, 423, 586 and 1,101 ms | up to 534 ms | O9, D3 |
| P27 | `two-paths-fibre` | 1.44%, against 0.11% for the cut | 1.60% | K2 |
| P32 | `overload-crowded`, `-collapse`, `-deep` | 3.1, 1.8 and 3.6% of the commands. Each had a second with no whole video | 0.65 to 1.9% | D3, D4, O9 |
| P34 | `stalls-busy` | 17% of the video, 0.12% of the commands, and 236 lines of the alarm | 2.0% | D1, D2 |

### The timed fault cases

[These 15](../../tests/system/README.md) are new, and each ran once. The seven `overload-` cases held, and in six of them only 22 to 73% of the load arrived at first.
`stalls-in-a-cut`, `narrow-short-queues`, `narrow-last-path` and `narrow-last-trickle` held too. The last two rows below were added after that, from the scenarios of S7 and S8. No case shows S9.

| broken | case | result | bug |
| --- | --- | --- | --- |
| P14, P26 | `stalls-idle-peers` | 1.7 s to resume, then 14% of the video; reports after 541 ms | D10, **with only 400 peers and a core of its own** |
| P14, P26 | `stalls-idle-crowded` | 3.3 s to resume, then 55% of the video; reports after 1.4 s | D10 |
| P14 | `narrow-deep-queue` | reports after 670 ms | S8 |
| P6 | `narrow-frames` | 17% of the video | S7 |

While the rig was written, twelve runs were played on busy cores. They give no verdict. Five held, and one was spoiled. `overload-restart` and `overload-hand-over` missed up to 8% of the commands, `overload-reload` reported after 114 ms, and `stalls-in-a-cut` missed 0.7%.
With 400 idle peers the centre delivered nothing even before its stall, and in a second run it did not connect them all (D10).
After those runs the cranes were started ten at a time, the idle cases got a rule for the 2 s before their stall, the losses of an epoch with no delivery were counted, and *spoiled* was made narrower. No seed or limit was changed. No second review has read these cases.

### 200 cranes in the lab

`scripts/lab-200-cranes`: each crane gets 200 messages a second from one of two centres. Four relays are killed or paused in turn, and then a process is away for 1 s. Each run was played once, and none had a breach.

| run | verdict | result |
| --- | --- | --- |
| `centre-killed` | held | 0.004% missed. The last stream was back 209 ms after the start |
| `centre-paused` | held | 49 misses away from the pause. The longest gap was 1.11 s, and 100 streams were whole |
| `cranes-paused` | **broken:** P26, P34 | a gap of 2.47 s, 115 alarms, and 0.18% missed away from the pause (D11) |

The last run was meant to pause a centre, and took the wrong process. It was kept as a run of its own, with the same limits but for the one about the other centre's streams, and the script was mended for `centre-paused`.

### A second reading of the timed cases

By a separate review, by reading only. Each constant in `timed.py` is its promise's: P14, P23, P26, P31 to P34, P40 and P65. The cases can fail: four of the 15 did, and one run of the lab. A share with nothing to judge is an error, and *spoiled* is not a pass.
No false record was fed to this judge. These rules are looser than their promises, so *held* says less there:

- `reported-in-time` adds 45 ms, the slowest path's delay, after a pause of the centre. P14 names no such time.
- `alarm-in-time` looks only at the first 2 s of the peak, and only if under 95% of the load arrived in them. An `overload-` case with no overload holds.
- `all-resume` judges the watched cranes only, and not the 28 that make the load. P32's whole video is not judged.
- `overload-hand-over` excuses 500 ms after each take has returned, so it says nothing about the 300 ms of a hand-over. `epoch-goes-on` accepts any end of an epoch after the first kill or take, also another crane's (P24, P36).
- The three `narrow-` cases with one path of 1.5 Mbit/s or less judge no share. `narrow-last-trickle` may have few losses that can be timed.
- The radios lose 1%, so `survives-a-cut` is milder than P3's 5%.
- The lab's paused runs leave out three whole seconds, from 0.8 s before the pause until 1.2 s after it. P26 allows 1.12 s. They do not judge P34's alarms.

## 2027-01-05, at fdb36bb2: after the next fixes

A release build, on ten cores of its own. The other 22 were busy with builds and CI, at a load of 70 to 130. **No message was wrong, repeated, out of order or silently late.**
**Much is worse than at f9645b3.** The machine was worse too: the stream check counted 816 stalls of its own, against 296. The comparisons below tell the two causes apart for only two cases.

### The stream check

One run. Timing was spoiled in 33 of 35 cases, by stalls of up to 55 ms, in some cases about once a second. The self-test caught all 25 false records.
These held: P1, P2, P4 to P6, P12, P13, P15, P17, P19 to P25, P27, P28, P30, P31, P33, P36, P43, P57 and P63. **P27 was broken before;** it now missed 0.038%, against 0.23% for the cut.
P10 (0.11%, against 0.63%) and P11 were spoiled. So were P3 in `cut-often`, `cut-fibre` and `cut-at-centre`, and P7 in the first two. **P3, P16 and P26 held in the last run.**

| broken | case | here | the last run |
| --- | --- | --- | --- |
| P3, P7 | `cut-microwave` | **new:** video 0.60%, slow streams 0.38%. Most misses were in one second | held |
| P7 | `slow-alone` | **worse:** commands 0.48%. The other streams were spoiled, at up to 0.44% | 0.13 to 0.26% |
| P8 | `fades-10ms`, `random-bursts`, `fades-40ms` | **worse:** video up to 0.38, 0.46 and 0.46% | one video 0.115%; held; 0.29% |
| P9 | `long-cut-fleet`, with no claim | 1.97% (U3) | the same |
| P14 | `overload-crowded`, `-collapse`, `-deep` | **worse:** 135,252, 59,170 and 449,470 late reports, after up to 1.7, 0.77 and 4.0 s | 0.42, 0.59 and 1.1 s, and `overload-receiving` |
| P14 | `stalls-receiving` | **new:** 10 reports, after up to 102 ms | held |
| P16 | `idle` | **new:** video 0.63% | held |
| P26 | `storm`; `blackouts` | **new:** 902 ms to resume; 0.21% afterwards | held |
| P26 | `stalls-sending`, `-receiving`, `-busy` | **new: 16.6, 6.5 and 12.5 s to resume** | held |
| P32 | `overload-receiving`, `-crowded`, `-collapse`, `-deep` | **worse:** 0.65, 8.2, 7.0 and 43% of the commands. The last three kept no video whole in any second | held; 3.1, 1.8 and 3.6% |
| P34 | `stalls-sending`, `-receiving`, `-busy` | **worse: 35, 39 and 42% of the video,** and 218 to 314 lines of the alarm | held; held; 17% |

### The timed fault cases and the lab

Each ran once. Ten of the 15 cases held, against 11. `narrow-deep-queue` (S8) now holds. No run of the lab had a breach.

| broken | case | here | the last run |
| --- | --- | --- | --- |
| P2, P12, P14, P26 | `stalls-idle-crowded` | **worse:** 99% of the video missed before the stall, and it never resumed. Reports took up to 7 s. **1,968 messages had no number yet when the run ended,** about 1 s after the last send | 3.3 s to resume; reports after 1.4 s; all numbered |
| P14, P26 | `stalls-idle-peers` | **worse:** 2.5 s to resume, then 34% of the video; reports after 1.2 s | 1.7 s, 14% and 541 ms |
| P32 | `overload-cut-sending` | **new:** 0.27% of an urgent stream | held |
| P14 | `narrow-last-trickle` | **new:** 28 reports, after up to 148 ms | held, at 77 ms |
| P6 | `narrow-frames` | 18% of the video (S7) | 17% |
| P4 | the lab's `centre-killed` | **new:** 41% missed | held, at 0.004% |
| P26 | the lab's `centre-paused`; `cranes-paused` | **worse:** gaps of 21 and 24 s; 37 and 29% missed away from the pause | held; 2.5 s and 0.18% |

### The machine, or the fixes?

Two cases were then played once more with each of three builds, within five minutes and under much the same load. These runs replace no verdict. 99ec7fc5 has the program of f9645b3. e49cb26a has more fixes of K10, D10 and D12.

| build | `stalls-sending`: video missed | lines of the alarm | time to resume | the lab's `centre-killed` |
| --- | --- | --- | --- | --- |
| 99ec7fc5 | 0.55% | 0 | held | 13% |
| fdb36bb2 | **26%** | 276 | **7.6 s** | 41% (the run above) |
| e49cb26a | **27%** | 250 | **7.8 s** | 4.5% |

- **`stalls-sending` is a regression of the fixes, and it is open.** A sending centre that is about 90% busy now pauses streams for seconds after short stalls, where the old build paused none. Its cause was not looked for.
- The lab fails with the old build too, so the machine explains a part of that. One run each cannot say how much.
- The other cases were not compared. Their verdicts stand as broken.

## 2027-01-05, at e49cb26a: the last check

A release build, on ten cores of its own. The other 22 were busy with builds and CI, at a load that fell from about 60 to 14. **No safety promise was broken.**
Later fixes, from 55cb4062 on, were not checked. There was no time for the fault cases, and of the lab there is only the one run above.

### The stream check

One run. Timing was spoiled in 31 of 35 cases, with 543 stalls of the checker. The self-test caught all 25 false records.
These held: P1, P2, P4 to P6, P11 to P13, P15 to P17, P19 to P25, P27, P28, P30, P31, P33, P36, P43, P57 and P63. P3 held in six cases, and was spoiled in `cut-at-centre` and `cut-one-way`. P10 was spoiled in `transfer-heavy`, at 0.12%.

**Against f9645b3, P7, P10 and P27 are better. P8, P14, P26, P32 and P34 are worse.** The regression in stalls is still there.

| broken | case | here | f9645b3, the second time |
| --- | --- | --- | --- |
| P7 | `slow-alone` | one stream, 0.17%. `cut-at-centre` was spoiled | up to 0.26%, in four cases |
| P8 | `fades-10ms`, `random-bursts`, `fades-40ms` | **worse:** video up to 0.24, 0.30 and 0.37%; slow streams 0.14 to 0.17%. In the first two, most misses were near stalls of the checker | one video 0.115%; held; 0.29% |
| P9 | `long-cut-fleet`, with no claim | 2.05% (U3) | 1.97% |
| P14 | `overload-crowded`, `-collapse`, `-deep` | **worse:** 74,096, 72,764 and 285,945 late reports, after up to 1.3, 0.94 and 1.8 s | 0.42, 0.59 and 1.1 s, and `overload-receiving` |
| P26 | `stalls-sending`, `-receiving`, `-busy` | **worse: 5.2, 13.7 and 9.5 s to resume** | held |
| P32 | `overload-crowded`, `-collapse`, `-deep` | **worse: 16, 22 and 12% of the commands,** and no video whole in any second | 3.1, 1.8 and 3.6% |
| P32 | `overload-receiving` | **worse:** a second with no whole video | held |
| P34 | `stalls-sending`, `-receiving`, `-busy` | **worse: 18, 32 and 39% of the video,** up to 0.82% of the commands, and 132 to 252 lines of the alarm | held; held; 17% |

### The hand-over check

One run, on the same cores. All 42 cases and the five seeds held, and all ten false records were caught, as at f9645b3.

## 2027-01-05, e49cb26a beside 99ec7fc5

Their developer played four cases once with each build, at the same time, on ten cores each. The hand-over check ran on ten others. No safety promise was broken. **The newer build is worse in all four.**

| case | build | % of video | % of commands | broken | timing |
| --- | --- | --- | --- | --- | --- |
| `stalls-sending` | 99ec7fc5 | 0.011 | 0 | none | spoiled |
| | e49cb26a | 0.019 | 0 | P34 | spoiled |
| `stalls-receiving` | 99ec7fc5 | 2.5 | 0.029 | P14, P34 | good |
| | e49cb26a | 18 | 0.084 | P26, P34 | spoiled |
| `overload-crowded` | 99ec7fc5 | 84 | 2.1 | P14, P32 | good |
| | e49cb26a | 98 | 8.2 | P14, P32 | spoiled |
| `overload-deep` | 99ec7fc5 | 94 | 1.4 | P14, P32 | good |
| | e49cb26a | 99 | 16 | P14, P32 | good |

## 2027-01-05, at 05bc39f0: before the third set of fixes

A release build. Each check ran once. **No safety promise was broken.**

### The stream check

**Its ten cores were not idle.** By mistake, release builds could use them too, and about 30 of their threads were seen there. They had gone from `stalls-receiving` on, but the checker went on stalling. The machine's load was 60 to 215.
The canaries have real-time priority, so they do not see such a program, and `timing good` proves less than usual. The verdicts stand as broken, but this run cannot tell the build from the machine.
Timing was spoiled in 22 of 35 cases. The self-test caught all 25 false records.
These held: P1, P2, P5, P6, P11 to P13, P15, P17, P19 to P25, P27, P28, P30, P31, P36, P43, P57 and P63. P10 held in `transfer-heavy`, and was spoiled in `transfer-at-cut`.

| broken | case | here | timing | e49cb26a |
| --- | --- | --- | --- | --- |
| P3, P7 | `cut-fibre` * | video up to 1.3%, nearly all within 2 s | good | P3 held |
| P3, P7 | `cut-often` * | video up to 2.7% | spoiled | P3 held |
| P4 | `relay-faults` * | video up to 0.29%, nearly all within 0.4 s | good | held |
| P7 | `slow-alone` | 0.12 and 0.16% | spoiled | 0.17% |
| P8 | `fades-10ms`; `fades-40ms` | one video 0.13%; video up to 0.64% | good | 0.24%; 0.37% |
| P9 | `long-cut-fleet`, with no claim | 2.1% (U3) | spoiled | 2.05% |
| P14, P26 | `restarts` * | 750 reports after up to 194 ms; 0.19% afterwards | spoiled | held |
| P16, P26 | `idle` * | 14 to 35% of the video, in three of the wakes | good | held |
| P26 | `storm` * | 4.2 s to resume | spoiled | held |
| P14 | `stalls-receiving`; `overload-receiving`, `-crowded`, `-collapse`, `-deep` | reports after up to 0.14; 0.11, 2.8, 0.18 and 1.7 s | spoiled | held; held, 1.3, 0.94 and 1.8 s |
| P26 | `stalls-receiving`, `-busy` | 0.57 and 9.3 s to resume | spoiled | 13.7 and 9.5 s |
| P32 | `overload-receiving`, `-crowded`, `-collapse`, `-deep` | 0.70, 37, 0.46 and 3.7% of the commands. Each had a second with no whole video | spoiled | the last three 16, 22 and 12% |
| P33 | `overload-crowded` | afterwards 1.9% of the video, and 9.1% of the upload | spoiled | held |
| P34 | `stalls-sending`, `-receiving`, `-busy` | 3.7, 6.6 and 44% of the video, and 18 to 314 lines of the alarm | spoiled | 18, 32 and 39% |

\* An end raised `overloaded` in each of these, with only eight cranes. The builds probably took its core. That is not proved: the cases were not played again.

### The hand-over check and the fault cases

All 42 cases of the hand-over check and its five seeds held, and all ten false records were caught.
The 21 fault cases of disks, reloads, clocks and terms all held, on busy cores. The 15 timed cases and the lab were not played.

### The swarm

Of 26,000 runs from seed 1,300,000,000, eleven failed. None failed on safety. The older builds draw other scenarios from some seeds, so each shrunk file was played on all three builds, with other seeds. The table counts the failures.
A file is shrunk for as long as this build fails it, which favours the others. No cause was traced in the code.

| seed, less 1,300,000,000 | what fails | here | 99ec7fc5 | 2b92335 | of | bug |
| --- | --- | --- | --- | --- | --- | --- |
| 6927 | After a path has been slow, urgent commands stay on one that is barely in time. They miss 8.4%, against 1.0% at 99ec7fc5, and do not recover | 20 | 0 | 0 | 20 | **new** |
| 20897 | After an outage of the only path, beside a bulk stream that overfills it, a normal stream stalls for 850 ms. It misses 29%, against 7% | 20 | 0 | 0 | 20 | **new** |
| 10201 | With no fault and no `rate`, long messages overflow a queue of 3 ms, and an alarm says that the honest relay drops one stream (P22) | 8 | 0 | 0 | 20 | **new**, in the alarm of K3 |
| 24217 | With no `rate`, 31 messages miss after a pause of the receiver, against 6.5 without it | 5 | 0 | 0 | 10 | like S11, and worse |
| 8260 | Commands miss 0.23% beside a bulk stream, with queues of 3 ms | 2 | 0 | 0 | 20 | S10 |
| 3507 | A link with a queue of 3 ms falls far below its `rate`, and delivery stalls for 937 ms. The longest gap of 99ec7fc5 is longer, but is not counted as a stall | 40 | 0 | 0 | 40 | S7 |
| 3342 | The same in steps, for 656 ms. The longest gap of 99ec7fc5 is as long | 12 | 2 | 1 | 40 | S7 |
| 12600 | With no fault, no `rate` and plain copies, messages of 26 kB overflow a queue of 10 ms. **None is ever delivered,** though the link has over four times their rate | 19 | 19 | 20 | 20 | like S7, and worse than its known issue says |
| 13686 | The same with the default policy, 64 KiB and 3 ms: a stall of 1.9 s | 5 | 5 | 16 | 20 | S7 |
| 23025 | On one path with a queue of 3 ms, 25 messages miss after a change of address has healed | 10 | 10 | 10 | 10 | like S11 |
| 13297 | With no `rate`, one command misses beside another stream. All three builds fail with the file's own seed | 0 | 0 | 0 | 20 | S10 |

## 2027-01-05, at 05bc39f0: the first cases of the reloads and of operations

A release build, on busy cores, at a load of 60 to 230. Each case ran once, and **none showed its bug.** The two that load a library had a debug build of it: the GStreamer plugin of this commit, and the Python module of a480354d or just before.

| cases | result |
| --- | --- |
| `runtime/run-all` | 15 of 16 held. `fork_exit.py` could not start, since the Python module had not been built. It held when it had that |
| `operations/run-all` | all 20 held, also the two hidden pauses that the trial patches had left |
| `operations/run-all sound` | all 22 held |
| `patches-attacked/run-all answers` | all 11 held: A1 to A4, A9, A10 and A13 |

Two cases that held had slow returns. With IPv6, one of five changes of a modem cost 1,077 ms, where the others cost about 100. A relay whose wall clock had stepped past its tokens' expiry carried almost nothing meanwhile.

## 2027-01-05, at 05bc39f0: the first cases of security

A release build, on busy cores, at a load of about 180. Each case ran once, and **none showed its bug.** The Rust cases of `security/tests.patch`, A11 and A12 were not applied again: they are tests of the project now, and passed.

| cases | result |
| --- | --- |
| `x1-one-small-mtu.toml`, its control, and `narrow-fibre.toml` | pass |
| `x2_forged_icmp.py` | no fragment. The starved centre lost 29% before the forgery and 30% after it |
| `x3_local_user_blocks_take.py` and `forged_lines.py` | `take` and `release` in at most 0.25 s, and `drain` in 5.4 s |
| `x6_lease_hangs_worker.py` | 100 of 100 commands arrived |
| `x7_replayed_initials.py` | 0 of 6,400 lost, and nothing refused |
| `narrow_router.py`: commands, video, rare messages, and video over IPv6 | nothing lost |

With the later fixes of X1, X2, X4, X5, X7 and O8, and the other changes up to eecd34ba, 1,000 runs of the swarm from seed 1,730,000,000 pass.
400 port days from 1,731,000,000 miss 0.0008% at a wire ratio of 3.09, as at 05bc39f0.

## 2027-01-05, at 5725db5d: the six starred cases again

A release build, played once each by the outside check. These runs replace no verdict of 05bc39f0. The ten cores had no other work, but the machine's load was 95 to 130, and the timing was spoiled in all six.
**Every promise held, and no end raised `overloaded`.** That fits the guess that the builds had taken the ends' cores. It does not prove it, since the build is newer too.

| case | here | stalls of the checker | 05bc39f0 |
| --- | --- | --- | --- |
| `idle` | 0.053% of the video; one crane 0.14% | 10 | 14 to 35% in three wakes |
| `cut-fibre` | video up to 0.005% | 17 | 1.3% |
| `cut-often` | video up to 0.025%; 2 commands of 20,608 | 43 | 2.7% |
| `relay-faults` | nothing missed | 18 | 0.29% |
| `restarts` | no late report; afterwards 0.018% of the video, and one crane 0.14% | 33 | 750 late reports; 0.19% |
| `storm` | at most 243 ms to resume | 56 | 4.2 s |

## 2027-01-05: ten new fault cases, and S20

By an outside check. The cases are `takes-`, `boots-` and `pauses-` in [tests/faults](../README.md). These runs were on busy cores, with release builds.

| build | runs | result |
| --- | --- | --- |
| about 674e06e6 | eight cases, with their own seeds | Seven held. `takes-plain` was broken by a wrong rule: see below |
| the same | 25 runs with `SEED` 1 to 4 | 24 held. **`takes-new-port` with `SEED=2` was broken:** no command for 3.1 s after the fade |
| the same | both `takes-deaf-crane` cases, written for that | **broken:** no command for 8.8 s, until the other paths healed. This is [S20](../bugs/fixed/S20-console-at-a-new-port-is-not-heard.md) |
| 05bc39f0 | six cases, to see them fail | `takes-one-way` missed 76% (X4), and both `boots-` cases obeyed a console with no take (H2). The other three held |
| before 9c2e6776 | both `takes-removed` cases | broken: nine epochs had numbers with no report (O10) |

Seven falsified records of `takes-plain`, `-removed`, `-new-port` and `pauses-reload` were all caught.

**S20 is old.** Some hundred trial rounds narrowed it to a cut of the last path towards the crane for over 2 s. After 3 s on the microwave, commands needed at least 4.7 s at 2b92335, 99ec7fc5, 05bc39f0 and 674e06e6.

**One new rule was wrong, and was replaced after its first run.** It demanded that every take succeed. But a take just after another's [is refused](../../docs/handover.md#the-commands), and all 22 refusals came within 80 ms of one.
Now such a refusal is allowed for 0.2 s, and must have no effect. The steps and the seed are the same. A separate review has read it, and found it at least as strict.

## 2027-01-05, at d2bd95a2: after the third set of fixes

A release build. Each check ran once. **No message was wrong, repeated, out of order, silently late or from the wrong console.** The stream check had ten cores of its own.
The others ran at the same time on ten more, which builds could use too. The machine's load was about 8 to 22.

### The stream check

Timing was spoiled in 23 of 35 cases, but no verdict was. The self-test caught all 25 false records. **Thirty cases held.** Of the 36 promises that it plays, these four were broken.

| broken | case | here | timing | 05bc39f0, on shared cores |
| --- | --- | --- | --- | --- |
| P8 | `fades-40ms` | video up to 0.50%, and status 0.12% | good | 0.64% |
| P8 | `random-bursts` | two of eight videos, 0.100 and 0.112% | spoiled | spoiled |
| P9 | `long-cut-fleet`, with no claim | 1.6% (U3) | spoiled | 2.1% |
| P14 | `overload-deep` | 43 of 1,075,295 reports, after up to 108 ms | good | 1.7 s |
| P32 | `overload-collapse` | one second with no whole video. No command missed | spoiled | also 0.46% of the commands |

**The regression in stalls is gone.** The three `stalls-` cases missed at most 0.0014% of the video and 0.06% of the commands, with no alarm. The five overloads together missed one command.

### The hand-over check and the fault cases

All 42 cases of the hand-over check and its five seeds held, and all ten false records were caught. Eight of the ten new cases held, and nine of the 15 timed ones. No case was only spoiled.
The 21 cases of disks, reloads, clocks and terms, and the lab, were not played.

| broken | case | here | fdb36bb2 |
| --- | --- | --- | --- |
| P26 | both `takes-deaf-crane` cases | no command for 8.8 s (S20) | not played |
| P32 | `overload-restart`; `overload-hand-over` | **new:** 9 of 1,298 and 19 of 2,077 urgent messages missed. The cause was not looked for | held |
| P14, P26 | `stalls-idle-peers` | 0.66 s to resume; reports after up to 373 ms (D10) | 2.5 s; 1.2 s |
| P14, P26 | `stalls-idle-crowded` | 1.1 s to resume; reports after up to 722 ms (D10). Every message had a number | never resumed; 7 s |
| P14 | `narrow-last-trickle` | 73 reports, after up to 157 ms (S9) | 28, after up to 148 ms |
| P6 | `narrow-frames` | 17% of the video (S7) | 18% |

**With the fix of S20,** six `takes-` cases were played once, and all held. Both `takes-deaf-crane` cases were back within 0.29 s in every round. The other checks were not played on that build.

## 2027-01-05, with the fix of S20 (b0eac605)

A release build, played once by the outside check. **No message was wrong, repeated, out of order, silently late or from the wrong console.**
The stream check had ten cores of its own. The full CI ran on twelve others meanwhile. The last ten had the other two checks and the short runs of [the attack on S20](../bugs/fixed/S20-console-at-a-new-port-is-not-heard.md#the-attack). The machine's load was 7 to 59.

**The stream check.** Of 35 cases, 27 held, seven were broken, and one was only spoiled (P34 in `stalls-receiving`). Timing was spoiled in 18. The self-test caught all 25 false records.

| broken | case | here | timing | d2bd95a2 |
| --- | --- | --- | --- | --- |
| P8 | `fades-10ms` | one of four videos, 0.121% | good | held, with 0.092% |
| P8 | `fades-40ms` | video up to 0.57%, and status 0.12% | spoiled | 0.50% |
| P9 | `long-cut-fleet`, with no claim | 1.6% (U3) | spoiled | 1.6% |
| P14 | `overload-crowded` | 1,298 of 526,197 reports, after up to 148 ms | good | held |
| P14 | `overload-collapse` | 973 of 626,960 reports, after up to 134 ms | spoiled | P14 held, and P32 was broken |
| P14 | `overload-deep` | 3 of 1,095,725 reports, just over 100 ms | spoiled | 43, after up to 108 ms |
| P32 | `overload-receiving` | two seconds with no whole video. 2 of 8,017 commands missed | spoiled | held |

`random-bursts` held this time. The four cases that broke a promise anew have one console for each crane, and there the fix tries the same trunk as before. The load of the CI may have made the overloads deeper, but that is not shown.

**The hand-over check.** All 42 cases and five seeds held, and all ten false records were caught.

**The fault cases.** `takes-new-port` held, and was back within 0.67 s of each fade. The others were not played in this run.

## 2027-01-05, more runs by a developer

**The two overloads of `tests/faults` that broke at d2bd95a2** were played twice more with each build, in turns, to see whether that is new. The first result stands.
With the first fix of S20, `overload-restart` and `overload-hand-over` held both times. At 05bc39f0 one of the four runs broke: 0.19% of `status` in `overload-hand-over`. So it is not new, and its cause is not traced (O9).

**Stalls, at 674e06e6 and 05bc39f0,** in turns, beside CI. `stalls-receiving` held with both. `stalls-busy` held with the first, and broke P34 with the second (0.08% of the video).
At 7a757a96, on a busier machine, `stalls-busy` broke P34 (0.055%, and one crane 0.19%). The other runs of overloads are in the files of D3 and O9.

**With the second fix of S20,** `takes-new-port` and both `takes-deaf-crane` cases held. Beside a refused process, commands had a gap of 260 ms, where they stopped for 11 s.

**A second reading of the rule for a refused take** (`JUST_TAKEN` in `takes.py`). The documents of 2b92335 have that refusal, though they speak of commands at the same time. The rule is nearly as strict as they allow.
It counts its 0.2 s from the command's return, a take by the holder opens it too, and it does not check that a second try works.

**The hand-over check, with the second fix of S20,** held in all cases. A first call had a wrong argument, and played nothing.

## At 4f76a782: a stream check made with the last fix

**It was not an independent check.** It is recorded late, its folder is lost, and these are its only figures. Safety held, and 25 of the 35 cases held. Timing was spoiled in 23.

| broken | case | here |
| --- | --- | --- |
| P8 | `fades-10ms`, `random-bursts`, `fades-40ms` | 0.148% in the first |
| P9 | `long-cut-fleet` | |
| P14 | `overload-crowded`, `-collapse`, `-deep` | 158, 113 and 194 ms |
| P34 | all three `stalls-` cases | 0.03, 0.40 and 0.97% of the video, and 82 alarms in `stalls-busy` |

## 2027-01-06, at ceaafcab: before the last set of fixes

A release build, checked once by the outside check. **No message was wrong, repeated, out of order, silently late or from the wrong console.**
The machine was a virtual one with 32 cores of an AMD EPYC. The stream check and then the hand-over check had ten of them. The others were full, at a load of 20 to 100.

### The stream check

Of 35 cases, 19 held, seven were broken, and nine were only spoiled. **Timing was spoiled in 34.** The self-test caught all 25 false records.

| broken | case | here | 4f76a782 |
| --- | --- | --- | --- |
| P8 | `fades-10ms` | video up to 0.37%, and status 0.15% | 0.148% |
| P11 | `upload-at-cut` | a camera 0.59%, and status 0.54%. Most misses came within 0.3 s of one stall of 23 ms | held |
| P26 | `blackouts` | afterwards two videos missed up to 0.18% | held |
| P26, P34 | `stalls-receiving` | 37% of the video, 0.28% of the commands, 256 alarms, and 18.9 s to resume | under 1% |
| P14 | `overload-crowded`, `-collapse`, `-deep` | reports after up to 192, 164 and 109 ms | 158, 113 and 194 ms |
| P32 | the same three | 4.9, 2.1 and 3.7% of the commands, and seconds with no whole video | held |
| P33 | `overload-crowded` | afterwards 7.3% of the upload | held |

These were only spoiled, and show nothing: P3 (`cut-fibre`, `cut-at-centre`), P7 (`cut-at-centre`), P8 (`random-bursts`, `fades-40ms`), P9 with no claim (2.2%), P10 (`transfer-at-cut`), P15 (`blackouts`), P16 (`idle`),
and P26 and P34 in `stalls-sending` and `stalls-busy`, which missed 12 and 56% of the video.

The centre of `overload-crowded` used over 90% of its core before its fault began. So a slow core may explain why the stalls and overloads are worse than at 4f76a782. That is not shown.

### Why the timing is spoiled

One stall of over 10 ms marks a whole case. Two causes were found, and both are the machine's.

- **A core that has gone idle wakes late.** The host took 1.5 to 3.7% of the time of the check's cores, which often halt, and 0.2% of full ones. This makes the proxies late: in 11 cases over 2% of the datagrams were, and then every missed share is spoiled.
- **The kernel's memory monitor, `kdamond`, runs for 20 to 40 ms twice a second.** It was seen on the check's cores, the least busy ones. In all 34 cases a canary was over 10 ms late, often at that rhythm. It belongs to the machine, and was left alone.

`everyday` and `relay-upgrade` were then played side by side in four ways, in turns and twice each, at a load of about 85. No promise was broken. These runs replace no verdict.

| way | datagrams over 1 ms late | worst datagram | time taken by the host, of 160 s | timing good, of four |
| --- | --- | --- | --- | --- |
| as usual | 0.7 to 1.6% | 17 ms | 1.8 and 2.7 s | 0 |
| `nice -n -20` | 0.26 to 0.66% | 7 ms | 1.7 and 2.1 s | 1 |
| a busy loop under `chrt -i 0` on each core | 0.02 to 0.07% | 4.4 ms | 0.1 and 0.2 s | 2 |
| both | 0.05 to 0.15% | 4.8 ms | 0.2 s | 1 |

**So keep the cores awake with such loops.** They yield to all other work, and change no case. Only late canaries were left then. An otherwise idle machine may draw `kdamond` away, but that was not tried, nor were the loops in an overload.

### The hand-over check and the fault cases

All 42 cases of the hand-over check and its five seeds held, and all ten false records were caught.
The 31 untimed fault cases ran on the full cores, at low priority, and 28 held. The 15 timed ones were not played.

| broken | case | here |
| --- | --- | --- |
| `ends-agree` | `reloads-singly`, `reloads-stops` | the ends disagreed on 3 and 7 epochs. The proxies were up to 1.0 and 0.9 s late |
| `ends-agree` | `pauses-reload` | one epoch. The sender wrote no line for 0.6 s. The receiver waited 0.26 s for it, and reported an unclean end |

That rule needs timely paths. In the first two, the findings that were read came within 4 s after the rig had stood still, and ended uncleanly. The cases were not played again.

**Five cases are new.** Each ran once with each build named.

| case | ceaafcab | 2b92335 |
| --- | --- | --- |
| `clocks-hidden-in-turn`, and `-three` (N11) | held, in 18 and 21 pairs of pauses. So they do not show the open part of N11 | **broken:** silently late after most pairs |
| `budget-brief-loss` (K13) | **broken:** 4.1% missed after the fibre had healed | held, with no miss |
| `budget-brief-cut`, its control | spoiled: 6 of 5,040, all near a hold-up | not played |
| `takes-again` | held: 17 takes were refused, and each second try worked | not played |

**The rule for a refused take is now as strict as the documents.** It allows 100 ms and the longest round trip, 180 ms in all, from the instant at which the crane named another console. A take by the holder opens no such time.
A console that has been told, or has been refused once, has no excuse. No step or seed of the older cases has changed, and all eight `takes-` cases held under it. Of six made-up records it judged each rightly. No second review has read this change yet.

## 2027-01-06, at ceaafcab: a black-box test's leads

A developer followed up what a black-box test had suspected on real processes. The bugs are [T30](../bugs/fixed/T30-unclean-end-leaves-no-number.md), [T31](../bugs/fixed/T31-held-link-looks-like-a-pause.md), [T32](../bugs/fixed/T32-starved-receiver-has-no-alarm.md) and [T33](../bugs/open/T33-recode-all-looks-like-loss.md).

**No bug: a sender's clean end beside a receiver's unclean one.** The sender's `clean` promises only that it sent no more. In all four runs one end left while the other could not be reached, and the receiver said that its end was not clean.
The messages with no number are T30.

## 2027-01-06, at 437369a4: the last check

A release build, checked by the outside check. **No message was wrong, repeated, out of order, silently late or from the wrong console.**
Later commits, from 068133d9 on, were not part of it.
The machine was the same. The stream check had ten cores, which were kept awake. The others were not idle: the load fell from 84 to 34. The first run of each case is its verdict.

### The stream check

Of 35 cases, 21 held, **ten were broken,** and four were only spoiled. Timing was spoiled in 22, so keeping the cores awake was not enough. The self-test caught all 25 false records.

| broken | case | here | timing | ceaafcab |
| --- | --- | --- | --- | --- |
| P7 | `slow-alone` | 0.14 to 0.18% at 100 and 20 a second (K1) | spoiled | held, with up to 0.084% |
| P8 | `fades-10ms` | video up to 0.24%, and status 0.125% (K10) | good | 0.37% |
| P8 | `fades-40ms` | video up to 0.96%, and status 0.34% (K10) | good | spoiled |
| P9 | `long-cut-fleet`, with no claim | 1.8% (U3) | spoiled | spoiled, at 2.2% |
| P10 | `transfer-heavy` | one of four videos, 0.131%, with a mean of 0.062% (K5) | good | held, with 0.099 and 0.070% |
| P26, P34 | `stalls-receiving` | 20% of the video, 0.11% of the commands, 282 alarms, and 5.8 s to resume (D1) | spoiled | 37% |
| P26, P34 | `stalls-busy` | 46% of the video, 412 alarms, and 10 s to resume (D1) | good | spoiled, at 56% |
| P14 | `overload-crowded`, `-collapse`, `-deep` | reports after up to 177, 142 and 360 ms (D3) | good | 192, 164 and 109 ms |
| P32 | the same three | 6.3, 5.4 and 23% of the commands, and seconds with no whole video | good | 4.9, 2.1 and 3.7% |
| P33 | `overload-crowded` | afterwards 0.24% of the uploads | good | 7.3% |

These were only spoiled, and show nothing: P4 (`relay-faults`, 0.27%), P8 (`random-bursts`, 0.16%), P14 (`long-cut-init`), and P26 and P34 in `stalls-sending`, which missed 32% of the video.
`upload-at-cut` and `blackouts` held this time.

### The builds in turns

These runs compare the builds, and replace no verdict. Each ran once on the same ten cores, in the order ceaafcab, 2b92335, 437369a4. The load was 29 to 48, and timing was good only in the two newer builds' `overload-crowded`.

| case | 2b92335 | ceaafcab | 437369a4 |
| --- | --- | --- | --- |
| `stalls-receiving`: video missed; time to resume | 59%; 9.2 s. P14, P26, P34 | 49%; 6.5 s. P26, P34 | 49%; 9.1 s. P26, P34 |
| `overload-crowded`: commands missed; slowest report | 97%; 2.3 s. P14, P31, P32 | 36%; 345 ms. P14, P32 | 23%; 262 ms. P14, P32, P33 (uploads 3.3%) |
| `overload-deep`: the same; uploads afterwards | not played | 42%; 254 ms; 48%. P14, P32, P33 | 54%; 226 ms; 44%. P14, P32, P33 |
| `transfer-heavy`: mean; worst video | not played | 0.073; 0.106%. Spoiled | 0.072; 0.100%. Held |

So on this machine the stalls and overloads break every build, and the newer two are alike. One build differs more between its own runs.

**`slow-alone` may have become worse. That is not settled.** It broke P7 in all ten runs below. The first pair ran in turns. The others ran side by side on five cores each, which were swapped each time, at a load of 70 to 90.
The figures are misses of 204,853 messages. Those in brackets were not near a stall of the checker or the machine.

| pair | ceaafcab | 437369a4 |
| --- | --- | --- |
| in turns, with 65 and 81 stalls | 689 (228) | 2,049 (799) |
| 1 | 154 (131) | 460 (171) |
| 2 | 211 (169) | 349 (189) |
| 3 | 335 (142) | 329 (137) |
| 4 | 155 (137) | 297 (133) |

Side by side, the builds are alike away from stalls. Near them the newer one missed more in three pairs of four. In pair 1, most of that came in the second of one stall of 38 ms. The cause was not looked for.
These runs, and the verdict's, carried 2.1 to 2.5 million datagrams, against 3.9 million when the case held at ceaafcab. So both builds were probably short of filler, as in [K1](../bugs/open/K1-slow-stream-misses-in-bursts.md#on-a-busy-host).

### The hand-over check and the fault cases

All 42 cases of the hand-over check and its five seeds held, and all ten false records were caught. **All 36 untimed fault cases held,** on six cores that builds shared, with proxies up to 108 ms late.
That includes `budget-brief-loss` (K13), and the three that broke `ends-agree` at ceaafcab. Their proxies were up to a second late then, so this does not show that a fix mended those three.

The 15 timed cases had the ten cores, at a load of 48 to 71. Nine held, with all six overloads. `overload-none` (0.17% of the commands) and `narrow-short-queues` (0.37%) were only spoiled.

| broken | case | here | ceaafcab, two minutes later |
| --- | --- | --- | --- |
| P14, P26 | `stalls-idle-peers` | 1.3 s to resume, reports after up to 0.9 s, and up to 3.7% missed afterwards (D10) | 1.2 s; 1.0 s; 2.0% |
| P6, P14, P26 | `stalls-idle-crowded` | 2.3 s; 1.4 s; 49%. **Even before the stall,** 58 to 84% missed (D10) | 2.2 s; 5.2 s; 66%. Before it, 97 to 100% |
| P14 | `narrow-last-trickle` | 17 reports, after up to 143 ms (S9) | not played |
| P6 | `narrow-frames` | 11% of the video (S7) | not played |

In `stalls-idle-peers` the centre wrote 813 lines of alarms, and none at ceaafcab. That was not traced.

**Six cases are new.** Five of them fail before the fixes, and the sixth is their control.

| case | 437369a4 | ceaafcab |
| --- | --- | --- |
| `takeovers-near`, `takeovers-far` (T28) | held | **broken:** a standby got the crane after 4 of 7 restarts that were in time |
| `releases-new-keys` (T1) | held | **broken:** 7 of 14 confirmed releases were undone |
| `releases-bad-disk` (T14) | held. Only 2 of 10 releases were confirmed | **broken:** 11 of 14 |
| `releases-both` | held | **broken:** 13 of 14 |
| `releases-sound` | held | held |

The machine was so busy that only 7 of the 24 restarts in `takeovers-` were ready in time. So both cases were played again with 437369a4. Then 16 were, and both held again.

**On a later build,** made just after 068133d9 changed a crane's state directory, the twelve `releases-`, `boots-` and `disks-` cases ran once, and all held. Its exact commit was not confirmed.

## 2027-01-06, at 068133d9

A separate review ran both checks once more, after a last change to a crane's state directory. **That change was then undone** ([T15](../bugs/fixed/T15-new-id-moves-the-crane.md)), which left the programs as they were at 437369a4.

**Safety held in all 35 cases.** 22 held in all, and 13 were broken. Timing was good in 16. The load was 33 to 131, since builds and the swarm ran on the other cores. All 42 cases of the hand-over check and its five seeds held.

| broken | case | here |
| --- | --- | --- |
| P7 | `slow-alone` | 0.12 to 0.23% |
| P8 | `fades-10ms`, `random-bursts`, `fades-40ms` | the video missed 0.117, 0.101 and 0.24% |
| P9 | `long-cut-fleet` | 1.65% with no claim |
| P14 | `overload-receiving`, `-crowded`, `-collapse`, `-deep` | reports after up to 132, 289, 268 and 202 ms |
| P32 | the last three | nearly all video, and 8, 39 and 39% of the commands |
| P33 | those three, and `overload-sending` | afterwards 24 to 52% of the upload |
| P26, P34 | `stalls-sending`, `-receiving`, `-busy` | 25, 48 and 58% of the video, with alarms. Up to 16 s to resume |

In virtual time, two of K1's files of slow streams miss exactly as much as at ceaafcab, on three fresh seeds each. So a change behind `slow-alone`, if there is one, needs a stall or the real runtime.

**200 cranes in the lab failed.** All three runs of `scripts/lab-200-cranes` missed about 85%, on ten cores beside that load. In `centre-killed`, 140 losses were reported late. Played again in turns, that run missed 84% both with ceaafcab and with this build.
So these cores could not carry 200 cranes at that time, and the runs say nothing about their faults.

## 2027-01-08: the check of 0.3.0

An outside check, with clients, proxies and a judge that share no code with `tests/system`. Its scripts are not in this repository. The machine was a virtual one with 32 cores.

Each crane, console, desk and relay was a process with its own `/dev/shm`, disk and links. The paths took 8, 25 and 40 ms, and both radios lost 5%. Clients in C sent video, commands and an unordered stream, by gateways, rings or the linked library.

- **A random run** has three to six faults or commands a second, which overlap: kills, stops and pauses of ends, relays and applications; boots; old, empty and damaged disks; cuts, blackouts, queues and replays; reloads; takes, releases, drains and assignments.
  Some runs add hidden pauses and drift, rotations of all keys, overloads, or threads that seem busy in turn, so that connections keep moving. Only safety is judged, and delivery at the end.
- **A calm run** has one fault at a time, at 2,000 messages a second. It also judges shares and times.

### Before the last fixes

There were 36 runs at c538f867, 0bfd96a7 and ff8576e5, nearly all on busy cores: 16 million sends, 3,700 faults, 1,900 takes, 1,000 assignments and 3,900 moves between threads.
**No message was wrong, repeated, out of order, silently late, or from the wrong console or desk.** The judge caught all 12 kinds of lie that were planted in a record.

Six of the runs failed at first. One showed F6 below. In three the judge was wrong, and their records held once it was mended: it wanted an epoch in the library's `Lost`, and refused a takeover that followed a boot and a take.
In one, the rig's boots left `/dev/shm` as it was. In the last, spares took cranes from a host that the machine had starved, as they should. Two more runs delivered nothing, by mistakes in the rig's set-up.

Revocation and b6403fb8 were read, and some 30 single statements of the manual were tried on real processes.

| | what was found at c538f867, or for F9 at 0bfd96a7 | promise | state |
| --- | --- | --- | --- |
| F1 | A crane that left the fleet in the edit that revoked it was not noted. When its number came back, its stolen key or file worked again | P84 | mended in 4ad2c7e4 |
| F2 | If an own key is replaced one run before the revocation, the new key is noted as stolen, and the old one is not | P84 | unchanged. The manual now asks for one edit |
| F3 | A stolen host's revocation also revokes the own keys of all its cranes | P84 | unchanged. The manual now says so, and its steps work |
| F4, F5 | A revocation was refused while a host rotated from `derived`, and with direct pools and `takeover_after` | P84 | mended in 4ad2c7e4 |
| F6 | After a link had flapped for 13 s, a crane's log lost two of five `controller` lines, and two epochs with their counts | P87 | mended in cecc8b1c |
| F7 | A full spare that restarted took over twice its `capacity` | P81 | mended in ab9551ef |
| F8 | An overloaded sender whose deadlines were all 1 s reported losses 0.7 s late. A build from just before b6403fb8 reported none late | P14 | better since 3c30c6c8: 0.24 s, which still breaks P14 |
| F9 | A drain said that its console controlled no crane, while one that it did not hear still obeyed it | P86 | since 04fcfcfd it names such cranes. It still succeeds, and they stay with the stopped console |

H28 showed in three tries of five at c538f867, and in none after its fix. The fix of N18, at 5ccada1c, met 430 hidden pauses in turn, with a steady latency of 57 ms: 1,542 messages were truly late, and each was named.

**A limping controller** stood still for 150 ms in every 230, while its application went on sending. In 11 such spells and 2.3 million sends, each was numbered or refused, and each confirmed number reached the application as a message or a loss.

### A soak of an hour

At c538f867, on three cores that builds shared. Eight cranes, a host, a spare and six or seven relays met 1,629 faults and commands. None of 14.4 million messages broke a safety rule, nothing crashed, and all 273 takes worked.
3.6% of the video missed, with the faults and the machine's stalls counted. The longest gaps, of up to 2.8 s, came while all the ends said `overloaded`.

| MiB of memory after | half a minute | 15 minutes | 30 | 45 | 60 |
| --- | --- | --- | --- | --- | --- |
| the host | 9.0 | 13.2 | 13.4 | 13.5 | 14.8 |
| the spare | 8.6 | 12.0 | 12.2 | 12.5 | 12.5 |
| four cranes in one process | 5.5 | 8.3 | 8.6 | 8.9 | 8.9 |
| the largest of four relays | 3.7 | 4.5 | 4.5 | 4.7 | 4.7 |

Memory rose in steps, as high-water marks do. The host's was still rising, so an hour does not rule out a slow leak. The cranes' descriptors rose from 46 to about 61, by new source ports, of which each path keeps at most eight.

### The last check, at ec46915d

A release build, on 22 cores. **No message was wrong, repeated, out of order, silently late, or from the wrong console or desk. One command gave a wrong answer.**

**The outside check** played 11 runs, with 5.7 million sends and 1,164 faults, and 25 single cases. All held but one run, which showed **F10**: a release succeeded while the crane went on obeying a console that had just got it (P40).
That came in three tries of three, also at a4f87b33. It is mended in f3088697, whose debug build passed that case, two others about releases, and two random runs. Nothing else was played on it.
Of 22 planted lies, 21 were caught under their own rule. The other named a send that did not exist, which falls under another.

| in the three calm runs | result |
| --- | --- |
| the fibre cut (P3) | 18 of 506,817 video messages missed, and 8 of 25,238 commands |
| a radio cut (P3); another end's fault (P36) | none of 175,992 video messages; none of 207,328 |
| a relay killed, stopped or paused (P4) | 20 of 68,786 |
| the longest time to resume after a restart (P23); after a pause or a blackout (P26) | 238 ms; 37 ms |
| the slowest report of a loss (P14) | 24 ms after its deadline |

**`tests/system/run --timed`** played 147 of its 148 cases: **128 held, 13 were broken, and 6 were spoiled.** No safety rule was broken. Percentages are misses.

| broken | case | result |
| --- | --- | --- |
| P31 | `overload-sending` | the alarm came after 2.85 s. It held in one run of c538f867, so this may be new. It was not traced |
| P14 | `overload-crowded` | 3,196 reports, after up to 162 ms |
| P32 | `overload-restart` | 4 of 1,299 urgent messages |
| P14 | `stalls-idle-peers`; `narrow-last-trickle` | reports after up to 260 ms (D10); 264 ms (S9) |
| P6, P14, P26 | `stalls-idle-crowded` | up to 4.8% before the stall, reports after 748 ms, and 0.9 s to resume (D10) |
| P6 | `narrow-frames` | 0.48% (S7) |

`overload-deep` (P14 and P32) and `long-cut-fleet` (2.1% with no claim) were spoiled. `stalls-sending`, `-receiving`, `-busy` and `-in-a-cut` held, as did the eight other `overload-` cases. Two light runs of the outside check shared the cores during the `narrow-` cases.

**A build shared the cores for two minutes,** and the other ten cases that did not hold ran then. They were played once more with no build, to tell it from a regression. That replaces no verdict.

| case | the verdict | with no build |
| --- | --- | --- |
| `cut-microwave`; `cut-one-way` | **broken:** P3, with 0.19%, and P7; P3, with 0.22% | held |
| `idle` | **broken:** P14, P16 and P26, with 18 to 38% | held |
| `relay-upgrade` | **broken:** P28, with 0.24% | held |
| `cut-at-centre`; `everyday` | spoiled: 0.24%; 2.8% | held |
| `random-bursts`; `fades-10ms` | spoiled: 0.15%; 0.77% | **broken:** P8, by one stream each, with 0.106%; 0.111% |
| `fades-40ms` | **broken:** P8, with up to 3.9% | **broken:** up to 0.55% (K10) |
| `every-fault-briefly` | **broken:** P36, with 0.43% | **broken:** 0.36%, and 0.46% at c538f867. A proxy was 100 ms late in each run. It was not traced |

**Not played:** `desks-whole-port`; the API's TLS port (P78, P80); hostile relays, peers and ring clients (P37, P44, P58 to P61, P77); an overloaded relay (P35); Python and GStreamer (P54, P56); real players (P89);
the survey and the causes of incidents (P95); the upgrade (P96); and P50, P55, P62, P66, P67, P71, P74, P82, P83 and P94. Nothing here ran at a whole port's size.

### Tests that were changed after c538f867

They were read, and no mutation was tried.

| test | verdict |
| --- | --- |
| the stored files; the set-up of the RTP splice's tests; the survey's restart; the fair queue and the order; a paused console | the same assertions, or more |
| a relay's bars: no ceiling after an overload, and 15 ms less in a stall | stricter. At 100 ms the new limit is an expected failure, and the old one stays |
| the bytes after a stall, now for each hop, and with the stall's own tenth of a second | as strict, with one ceiling fewer |
| `cranes_gain_nothing_by_calling_their_video_urgent`, replaced after it had failed by one connection | as strict: one displaced honest connection breaks the new limit. It now copies the relay's order |
| the lab's consoles, which wait for a full ring | as strict: the wait counts against the deadline |
| N18's four seeds, now assertions, with the same excuse. Another seed is the expected failure | stricter |
| the recorder's new test of silences, rewritten with its rule | as exact, but one short silence alone is no longer played |

## 2027-01-09: after the last fix

The outside test's checker played c3359c72 in eight mixes of faults, for 30 s each, with about 650,000 sends. Six held. One flagged a host that denied a desk or a crane (P131, once). One flagged an epoch with no logged end, and three clean ends that hid messages (P25, P92). Those look like the rest of UA3, but were not traced.
