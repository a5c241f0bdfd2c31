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
