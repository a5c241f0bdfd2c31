# N18. Hidden pauses of both ends in turn can make messages silently late

Status: fixed in part

**How it shows.** `random_pauses.rs` hides three to seven pauses in quick succession, mostly of each end in turn. On about one such day in 1,000, messages were up to 1.7 ms late, and were not named.

**Three causes were traced and mended.** Their seeds are now assertions.

| seeds | cause | fix |
| --- | --- | --- |
| 20,152; 41,800; 41,864 | [The second check](../../decisions/checking-deliveries-again.md#pauses-in-turn) finds the sender's pause by the rise of the heartbeats, and believed the path with the least. So any one route that became shorter took the rise back | A rise of the echoes and of every heartbeat for 30 ms is kept for good, if it follows a heartbeat that was quicker than ever |
| 51,656 | A slow path's echo from before the sender's pause was measured against a bound from after it | Such an echo counts as being as new as that bound |
| 51,340 | Both bounds had fallen on every path, but an interval's own first echo came after the sender's pause | The fall counts as its first echo |

| | before | now |
| --- | --- | --- |
| 1,000 days with pauses in turn, from seed 41,000: days that break the test's rule; silently late, which that rule may excuse | 2; 1,992 | 0; 1,955 |
| 2,000 fresh days, from seed 60,000 | not run | 1; 1,343 |
| 400 days with no hidden pause: named needlessly | 9,791 | 9,791 |

**What failed.** To take one echo's and one heartbeat's rise for a pause named 232 messages after stalls that the clocks showed. To keep every lasting rise left only 238 silently late in the first row,
but `edge/jitter-spells` then missed 0.3% in place of 0.02%. With a rise that must be flat it missed 0.06%, and with one that all paths together can take back 0.05%.

**What no fix can mend.** A longer route hides the receiver's pause from every path, and becomes shorter again at the sender's pause. The samples are then those of [a queue on the way back](../limits/N17-false-late.md) that drains.

**Still open: seed 61,592,** where 1,207 messages are up to 0.9 ms late. The receiver pauses before the slower paths' bounds have followed the sender's pause. Those then settle at the true offset, and the fibre's stays 3 ms too high.
The first intervals that expire have an echo from before the pause, so they do not lower the bound. After them the slower paths count as steady, and confirm it for good.
A lead: lower the bound to the newer intervals' echoes.

**Test,** expected to fail: `slower_paths_do_not_confirm_a_bound_that_pauses_in_turn_have_left_too_high`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
