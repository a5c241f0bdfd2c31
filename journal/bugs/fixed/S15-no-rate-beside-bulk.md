# S15. With no `rate`, a bulk stream hurts the commands, and losses are reported late

Status: fixed

**How it shows.** The swarm began to draw runs in which the ends are told no rates ([S12](S12-faults-of-the-swarms-checker.md)). 13 of 2,600 runs then failed. Ten of them were looked at, and each had no rates and a bulk stream.
Commands of high priority have 79 to 99% on time, and 99.97 to 100% alone. In one run, on a link of 13 Mbit/s with a queue of 1.2 s, losses are reported late and the main stream stalls for 572 ms. The two files have no fault.

**Cause.** Low priority gives way to a queue, but never far below the controller's rate. With no queue to stop it, that rate ran back to the ceiling within a second or two.
Beside such a ceiling the upload also counted as a light stream, which does not give way at all. So it flooded the link again and again. On a short queue the controller never lowered its rate, and the flood lasted.

**Fix.** `connection/path/lower_effort.rs` remembers what the link carried when it was full, if the link has never carried half of its configured rate. Both rules use that capacity.
It grows by 5% a second, and is forgotten once the link carries more with no queue. [S7's limit](../open/S7-short-queue-is-never-seen.md) finds the rate behind a short queue.

| commands missed, of 1,500 in each run of 10 s | 05bc39f0 | with the fix |
| --- | --- | --- |
| 20 links with a deep queue | 801 | 230 |
| 40 links with a short queue | 1,742 | 317 |
| the same 60 with their true rates | 3 | 1 |

**Tests.** `found/S15-*`, and the file's unit test. The two uploads there missed 5 to 12% of the other stream after their first second, on five seeds each.

**Cost.** With no `rate`, the upload delivers about 3% less.

**The first flood** was left, until the capacity had been measured. Seeds 363, 474 and 596 of the swarm showed it, and the swarm stopped drawing a bulk stream with no rates.

**Its fix.** The protocol is now told when nobody has given a path's rate. Low priority beside a higher one then starts at 2 Mbit/s, and may send 1.3 times the link's best delivery. The first queue under that limit gives the capacity.

**What failed.** The first form applied the limit only from the first report on, and only once the upload's measured rate made it heavy. So each start still flooded the link for a moment.
Of the 79 such runs among the swarm's first 4,000, 14 failed before, and 3 with that form. Those three pass with the last form. Earlier, to use the capacity for the least rate alone was worse than nothing on deep queues.

**Its cost.** Such an upload needs a round trip for each step of 30%. In seed 596 it delivers about a tenth less in its first 2.5 s. A `rate` that is given and too high gets no slow start.

**Its tests.** `found/S15-no-rate-beside-bulk-seed-596.toml` was the expected failure, and passed on 100 seeds with the first form. The swarm draws the combination again.

**The second reading** found that the simulator started slowly on relayed paths too, and the real ends did not. They do now: a token's rate is a limit, and says nothing of the link. That was not played on real processes.
