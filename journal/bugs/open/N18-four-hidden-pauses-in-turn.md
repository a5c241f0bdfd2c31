# N18. Hidden pauses of both ends in turn can make messages silently late

Status: fixed in part. [The check was replaced](../../decisions/checking-deliveries-again.md#three-limits-for-a-later-echo).

**Still open.** Of 65,000 fresh days, 5,860 have a fibre whose route becomes shorter during the pauses or just after. Four of those break the test's rule. The old check broke it on six others, and on none of these.

| seeds | late by | likely cause, not traced |
| --- | --- | --- |
| 506,666; 802,750; 812,279 | 0.9 to 2.2 ms | A pause of 3 to 4 ms, on a longer route with 0.5 or 2 ms of jitter, is too small to count as a fall. 802,750 passes if a record needs only once the jitter |
| 802,800 | 4.8 ms, five messages | It passed before the last two fixes of the decision's table. A correction may end just as the sender pauses, with the bound still too high |

**The next step** is a better sign of a fall. The most sensitive one had no bad day in 10,000, but took spells of jitter for pauses. A fall that lasts, and that the echoes then match, should tell them apart.

**Test,** expected to fail: `pauses_in_turn_of_twice_the_jitter_do_not_cover_each_other`, on the first of those seeds. The others have no test yet.

**The proved limit.** The receiver hides a pause of *d*, and the forward delay grows by *d* or more at that time. The sender then hides a pause of *d*, and the route becomes short again.
The echoes fall by *d* and come back. The heartbeats rise, rise again, and come back. A queue in both directions gives those samples, if the way back drains first, and `congestion/busy-host` has such queues five times a second.
A receiver names both or neither. Pauses within a path's jitter, or of both ends between two samples, leave no trace at all.
Pauses of one to three times the jitter could be seen, but rules that saw more of them named 0.25% of `edge/jitter-spells` needlessly. That part is a choice, and not proved.

**The safe default** is in the manual: do not pause both ends together.

**The last four seeds.** In 70,062 and 70,171 a route became shorter, which took back the rise that the sender's pause had left. In 72,804 an earlier pause had been learnt as a short round trip, so the next set no record.
In 70,013 the correction was of 0.8 ms in place of 2.4, and why was not found. All four now have no silently late message, in `no_day_with_pauses_in_turn_makes_a_message_silently_late`.

## The earlier record

**How it shows.** `random_pauses.rs` hides three to seven pauses in quick succession, mostly of each end in turn. On about one such day in 1,000, messages were up to 1.7 ms late, and were not named.

**Four causes were traced and mended.** Their seeds are now assertions.

| seeds | cause | fix |
| --- | --- | --- |
| 20,152; 41,800; 41,864 | [The second check](../../decisions/checking-deliveries-again.md#pauses-in-turn) finds the sender's pause by the rise of the heartbeats, and believed the path with the least. So any one route that became shorter took the rise back | A rise of the echoes and of every heartbeat for 30 ms is kept for good, if it follows a heartbeat that was quicker than ever |
| 51,656 | A slow path's echo from before the sender's pause was measured against a bound from after it | Such an echo counts as being as new as that bound |
| 51,340 | Both bounds had fallen on every path, but an interval's own first echo came after the sender's pause | The fall counts as its first echo |
| 61,592 | The first intervals to expire had an echo from before the pause, and so left the fibre's bound 3 ms too high. The slower paths then confirmed it for good: 1,207 messages | After a heartbeat that was quicker than ever, the bound falls to the latest echoes |

| | before | with the first three |
| --- | --- | --- |
| 1,000 days with pauses in turn, from seed 41,000: days that break the test's rule; silently late, which that rule may excuse | 2; 1,992 | 0; 1,955 |
| 2,000 fresh days, from seed 60,000 | not run | 1; 1,343 |
| 400 days with no hidden pause: named needlessly | 9,791 | 9,791 |

The fourth fix makes the second row 0; 91, and the third 9,915.

**What failed.** To take one echo's and one heartbeat's rise for a pause named 232 messages after stalls that the clocks showed. To keep every lasting rise left only 238 silently late in the first row,
but `edge/jitter-spells` then missed 0.3% in place of 0.02%. With a rise that must be flat it missed 0.06%, and with one that all paths together can take back 0.05%.

**What no fix can mend.** A longer route hides the receiver's pause from every path, and becomes shorter again at the sender's pause. The samples are then those of [a queue on the way back](../limits/N17-false-late.md) that drains.

Of 3,000 more days, from seed 70,000, four still broke the rule. So mending one cause after another had not made such days rarer, and only the fourth fix remains.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A hypervisor hides pauses of both ends within one round trip, or in turn while a route grows and shrinks again or has a third as much jitter. If a route becomes shorter just after them, about one in 1,500 other series of such pauses does it too | Messages can be silently late by the shorter pause | Do not pause or migrate both ends together |
