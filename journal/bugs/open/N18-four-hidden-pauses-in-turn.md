# N18. Hidden pauses of both ends in turn can make messages silently late

Status: fixed in part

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

**Seed 20,152 is not safely mended.** It had 58 silently late messages while standby paths [held their redundancy](../../decisions/fewer-runs.md), which should not matter to the clock. That was not traced.

**Still open.** Of 3,000 more days, from seed 70,000, four break the rule: 70,013, 70,062, 70,171 and 72,804. They were not traced. All those days together have 287 silently late messages in 9.6 million.
So mending one cause after another has not made such days rarer. The check compares single samples, and would have to be replaced by one that follows the offset of all paths together.

**Test,** expected to fail: `no_day_with_pauses_in_turn_makes_a_message_silently_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
