# Stalls and overloads on slow cores

A developer traced each turn of the centre in the outside check's `overload-` and `stalls-` cases, to find why P14, P32 and P34 break there.
The case had ten cores, but the machine's load was 60 to 180, and **timing was spoiled in every run.** No safety promise was broken.
One cause is mended, in [D3](../bugs/open/D3-sender-far-behind-pauses-nothing.md#a-command-waited-for-two-turns). **All three promises still break.**

## The causes

**Commands on a shared core (P32).** With nearly all video paused, 48 cranes still took about 38% of a core: 10% to read their control packets, 10% for the commands, 13% for ticks and sending, and 4% to count paused streams.
The centre has 25%. So its turns grow to 30 to 45 ms, until they have stretched its ticks enough. Bulk is a few percent of such a turn. A command waits for one turn and for the commands before it, and some waited for two turns.
Only that last part was a fault of the order. The rest needs less work for each connection.

**Late reports (P14)** were from the first 0.6 s of the overload, in the runs that were read. A socket's waiting datagrams can be numbered only by reading them, or by its later drops.
So the numbers lag by what it held when it stopped filling, and then by a turn and a tick. A stream that has waited 45 ms in one turn has not starved, and in the next it has waited 100.
The first turns take 40 to 100 ms, partly since to stop a socket from filling takes 50 to 90 µs. The simulator charges only a read for that.

**Stalls (P34).** The thread was full without any stall. In `stalls-sending` it was 99% busy, in turns of 11 ms, and its alarms were those of a throttled sender (D7). In `stalls-busy` it paused streams before the first stall.
With less video there was no alarm, but it was still 75 to 85% busy. After a stall of 70 to 90 ms, the receiver's wait then stood at 30 to 50 ms for about 100 ms more, since it sheds only what is stale or known.
Around one stall it read a fifth more bytes than usual, for 240 ms. Both are the open part of [D1](../bugs/open/D1-deferred-connection-never-catches-up.md), and nothing new was tried for them.

## What was tried

| | change | in the simulator | on real processes |
| --- | --- | --- | --- |
| A | a late turn also looks at the urgent streams of the last one. **Kept** | 3.0% of the commands missed, and now 0.6% | see D3 |
| P | to poll the descriptors again after reading the paths | as good as A, and adds little to it | one or two runs |
| F | to send the commands after each millisecond of a late turn | a third fewer misses beside A, in one of two loads | the same; it needs a new limit |
| R | to count all starved streams before any is read | fewer late reports in two loads, and more in two | no gain shown |
| M | a mark at once for each such count | next to no late reports in two loads | **39 and 60% of the commands missed.** The marks make the turns longer, so all streams go on starving |
| E | no excuse for a stall while the thread still lacks its core | fewer late reports on some seeds | played only with others |
| L | a socket stops filling if its stream would starve by the next late turn | with A and E, about a seventh of the late reports in 24 runs | fewer late reports in five pairs of twelve, and more in seven |

L and E were left out for that reason. With them, `a_sender_that_loses_most_of_its_core_reports_the_first_losses_in_time` passes; it is now an expected failure. They are worth playing again on a quiet machine.

## Every run

In their order. *Before* is the code without any of those changes. The builds wrote a trace of each turn, unless the row says otherwise. The last column leaves out verdicts that were only spoiled.

| case | build | late reports; latest, ms | % of commands missed | whole videos in each second, or the video | broken |
| --- | --- | --- | --- | --- | --- |
| `overload-deep` | before | 9,261; 145 | 0.56 | 0, 0, 1, 0, 0 | P14, P32 |
| `stalls-busy` | before | 0 | 0.74 | 50.80% missed; 298 alarms | P26, P34 |
| `overload-collapse` | before | 5,953; 170 | 5.77 | 0, 0, 0, 0, 0 | P14, P32 |
| `stalls-sending` | before | 0 | 0.21 | 0.81% missed; 186 alarms | P34 |
| `overload-receiving` | before | 0 | 0.00 | 6, 3, 5, 8, 8 |  |
| `overload-deep` | E, R, M | 39,050; 667 | 60.32 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-deep` | before | 2,818; 140 | 0.02 | 0, 1, 0, 0, 0 | P14, P32 |
| `overload-collapse` | E, R, M | 639; 111 | 38.93 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-collapse` | before | 218; 140 | 1.05 | 1, 1, 1, 1, 0 | P14, P32 |
| `overload-collapse` | E, R with one count, M | 12,903; 179 | 0.11 | 1, 1, 1, 1, 1 | P14 |
| `stalls-sending` | before, 60% of the video | 0 | 0.30 | 0.61% missed; 0 alarms | P34 |
| `stalls-busy` | before, 40% of the video | 0 | 0.25 | 0.21% missed; 0 alarms | P34 |
| `stalls-receiving` | before, 65% of the video | 0 | 0.52 | 0.60% missed; 0 alarms | P34 |
| `overload-collapse` | A, F | 7,017; 148 | 0.44 | 1, 1, 1, 1, 1 | P14, P32, P33 |
| `overload-collapse` | before | 4,465; 168 | 0.17 | 1, 1, 1, 1, 1 | P14, P32, P33 |
| `overload-collapse` | A, P | 274; 119 | 0.55 | 1, 1, 0, 0, 0 | P14, P32, P33 |
| `overload-collapse` | A, E, F, P, R | 769; 151 | 0.43 | 1, 1, 0, 1, 1 | P14, P32 |
| `overload-collapse` | before | 213; 129 | 5.51 | 1, 0, 0, 0, 0 | P14, P32 |
| `overload-collapse` | A | 23; 103 | 0.90 | 1, 1, 0, 0, 0 | P14, P32 |
| `overload-collapse` | A, E, L | 0 | 0.02 | 1, 1, 1, 1, 3 |  |
| `overload-collapse` | before | 250; 125 | 0.51 | 1, 1, 1, 1, 0 | P14, P32, P33 |
| `overload-deep` | A, E, L | 16,970; 159 | 1.30 | 0, 0, 0, 0, 0 |  |
| `overload-deep` | before | 14,956; 197 | 2.97 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-crowded` | A, E, L | 4,271; 237 | 0.02 | 1, 1, 1, 1, 1 | P14 |
| `overload-crowded` | before | 11,994; 165 | 0.02 | 1, 1, 1, 1, 3 | P14 |
| `stalls-sending` | A, E, L | 0 | 0.05 | 0.35% missed; 0 alarms | P34 |
| `stalls-sending` | before | 0 | 0.02 | 0.16% missed; 0 alarms | P34 |
| `stalls-sending` | before | 0 | 0.04 | 1.43% missed; 14 alarms | P26, P34 |
| `stalls-sending` | A, E, L | 0 | 0.02 | 0.27% missed; 0 alarms | P34 |
| `overload-crowded` | before (no trace) | 8,363; 163 | 0.01 | 1, 1, 1, 1, 1 | P14 |
| `overload-crowded` | A, E, L | 2,332; 195 | 0.22 | 1, 1, 1, 1, 1 | P14, P32 |
| `overload-collapse` | before (no trace) | 0 | 0.04 | 1, 1, 1, 1, 1 |  |
| `overload-collapse` | A, E, L | 1,083; 147 | 1.89 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-deep` | before (no trace) | 1,148; 117 | 1.71 | 0, 1, 0, 0, 0 | P14, P32 |
| `overload-deep` | A, E, L | 8,302; 146 | 4.19 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-sending` | A, E, L | 0 | 0.00 | 10, 12, 12, 11, 12 |  |
| `overload-collapse` | A, E, L (no trace) | 18,347; 378 | 25.17 | 0, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-collapse` | before (no trace) | 4,278; 147 | 3.17 | 0, 0, 0, 1, 1 | P14, P32 |
| `overload-deep` | before (no trace) | 36,471; 193 | 3.36 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-deep` | A, E, L (no trace) | 23,381; 246 | 7.46 | 0, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-crowded` | A, E, L (no trace) | 13,708; 266 | 6.06 | 0, 0, 1, 0, 0 | P14, P32 |
| `overload-crowded` | before (no trace) | 6,396; 194 | 0.00 | 1, 1, 1, 1, 2 | P14, P33 |
| `overload-collapse` | before (no trace) | 3,148; 169 | 18.25 | 0, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-collapse` | A, E, L (no trace) | 2,092; 141 | 0.05 | 1, 1, 1, 1, 1 | P14 |
| `overload-deep` | A, E, L (no trace) | 30,050; 156 | 1.61 | 1, 1, 0, 0, 0 | P14, P32, P33 |
| `overload-deep` | before (no trace) | 20,295; 192 | 4.95 | 0, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-crowded` | before (no trace) | 7,252; 195 | 0.74 | 1, 1, 1, 1, 1 | P14, P32, P33 |
| `overload-crowded` | A, E, L (no trace) | 10,958; 193 | 0.53 | 0, 0, 0, 0, 1 | P14, P32, P33 |
| `overload-collapse` | A | 8,236; 166 | 2.85 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-collapse` | before | 3,216; 180 | 6.19 | 1, 0, 0, 0, 0 | P14, P32 |
| `overload-deep` | before | 67,963; 231 | 2.34 | 0, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-deep` | A | 4,243; 159 | 1.23 | 0, 0, 0, 1, 0 | P14, P32 |
| `overload-crowded` | A | 9,238; 186 | 0.12 | 1, 1, 1, 1, 1 | P14 |
| `overload-crowded` | before | 5,679; 217 | 3.24 | 1, 0, 0, 1, 1 | P14, P32 |
| `overload-collapse` | before | 130; 114 | 2.10 | 0, 1, 1, 1, 1 | P14, P32 |
| `overload-collapse` | A | 15,774; 234 | 9.45 | 1, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-deep` | A | 4,791; 177 | 4.13 | 0, 0, 0, 0, 0 | P14, P32, P33 |
| `overload-deep` | before | 32,236; 176 | 7.15 | 0, 0, 0, 0, 0 | P14, P32 |
| `overload-crowded` | before | 24,045; 340 | 4.78 | 1, 0, 0, 0, 0 |  |
| `overload-crowded` | A | 77,821; 475 | 59.93 | 0, 0, 0, 0, 0 |  |
