# A slower control plane while nothing changes: built, and taken out

## The problem

Ticks and control packets take over a fifth of a centre in `250-cranes-both-ways`. The aim was a third of that, with a cut noticed as quickly as before. **It was not reached.**

These counts are for one connection and one second, with 20 cranes on a thread of a busy Xeon. A timer in each function gave the times. That build has no link-time optimisation, and is about 1.4 times slower than a release.
It has the [long turns](turns-in-both-directions.md), and delivery with no visit.

| | the centre, all paths up: count; µs | the fibre cut | a crane, all paths up | the fibre cut |
| --- | --- | --- | --- | --- |
| its whole share of the turns | 25,900 | 28,700 | 35,200 | 38,100 |
| control packets read | 122; 4,350 | 95; 3,840 | 102; 3,870 | 94; 3,700 |
| of that, the clock's check | 1,940 | 1,350 | 1,670 | 1,550 |
| of that, reports, for each path | 157; 1,150 | 171; 1,160 | 149; 1,060 | 149; 1,110 |
| of that, parsing | 340 | 270 | 260 | 260 |
| ticks, with the paths' states and the hops | 52; 1,860 | 50; 2,020 | 58; 2,940 | 60; 3,530 |
| of that, allocations | 21; 560 | 21; 610 | 26; 950 | 30; 1,090 |
| of that, the hops | 470 | 560 | 910 | 1,330 |
| control packets written, without the kernel | 105; 690 | 117; 750 | 127; 1,010 | 117; 1,070 |
| the recorder's steps | 19; 260 | 19; 240 | 19; 200 | 19; 240 |
| visits for messages | 100 | 100 | 295 | 333 |
| other visits, for timers and input | 141 | 344 | 126 | 177 |

The centre's thread takes 1,300 turns a second. Their own work, to begin and end and to look at the rings, is under 2% of it. In quieter runs it reads 93 control packets with all paths up.
No part is over 8%, so only fewer packets and ticks can gain much.

## The design

It is in "Let calm connections tick less often". An end says in its control frames that it is *calm*: its paths are steady, its streams settled, and its clock's check has no old doubt.
While both ends say so, one whose messages keep every path busy ticks every 50 ms, which keeps the hop reports 100 ms apart.

- **A cut is an event.** A calm end ticks at once if a path has been silent for 26 ms, or has lost half of its packets.
- **That alone is too slow for the quickest path.** If the fibre is cut both ways, the news comes over 5G after 59 ms, where a missing report shows the cut after 44.
  So the calm peer's data stands for its reports: a report is overdue only 44 ms after the last packet over the fibre was sent. These times are calculated, and were not measured.
- So an end with nothing to send cannot tick less often, and a centre gains most only if commands flow.
- The decoders still forget their old symbols every 20 ms, or their memory would grow by half.

## What it gained

| ticks a second, of 50 | the centre: all paths up; the fibre cut | a crane |
| --- | --- | --- |
| never disturbed | 20 | 20 |
| the simulator, 8 cranes | 28; 34 | 31; 36 |
| real processes, two runs on a busy machine | 38 and 41; 39 and 46 | 37 and 41; 40 and 47 |

The centre then read 73 to 90 control packets a second in place of 95, and saved up to a fifth of its control plane. At full size the long turns and the calm ticks together took the centre from 9.61, 9.53 and 9.67 µs to 9.46, 9.44 and 9.43.

**Our wrong guess was that a port is mostly calm.** The radios fade several times a second, and each fade looks like a cut at first. On real processes the jitter of the turns also leaves the clock's check an old doubt in a quarter to a third of the ticks.
Both ends must be calm at once, and it takes a round trip to begin again.

## What it cost

With every connection allowed to be calm:

- **Messages were silently late.** `pauses_in_turn_near_both_edges_of_a_forward_queue_do_not_cover_each_other` had 5 such runs of 36, where it must have none. Two heartbeats must cross a queue before a pause, and that now took up to 110 ms.
- A sender's sudden end leaves 30 ms more of its messages unchecked, which are reported as late. `higher-sender-with-a-cut-path` and `lower-sender-waits-through-a-pause` missed 1.1 to 1.2 messages a run, where the record has none. That cause is by reading.
- A queue is noticed later. `S8-first-queue-seed-770019683` reported 2.2 losses late, for 1.0.
- `Z7-slow-relay-seed-221` sent 16% more, and five more tests of `adversity` failed on their own seeds. Those are not traced.

To allow it only on busy threads would have passed most of these tests, and left every large port with the same faults. So it was taken out.

## Smaller steps

| | the centre's µs a second, of 25,000 to 29,000 | |
| --- | --- | --- |
| The check looks at the heartbeats only after a clear shift of the echoes. Its verdicts are the same | 100 to 160 less | kept |
| It tries to forgive a doubt only after a better echo | 60 to 190 less | not kept: under 1% does not pay for more state in the check |

## Not built

- **Brief ticks.** Heartbeats and marks stay 20 ms apart, so the clock's check is as before. Two of three ticks leave out the report, the allocation and the hops. By the first table that saves 4 to 5% of the centre, if it is calm for three quarters of the time. A queue is still noticed later.
- **All of a thread's ticks in one turn** (9230907d). That turn would take about 1 ms, which commands would wait for. A tick that leaves with a command shares its visit and its datagram, and would lose both.

## Threads

An endpoint took a thread for each 8 streams. It now takes one for each 64, or for each 2 Gbit/s of its paths' rates, which is 17 cranes of the scenarios and about a third of a core. That figure is calculated from 10 µs a message.
Consecutive ids already shared a thread in groups of 32, so only ports with spread ids change much.
