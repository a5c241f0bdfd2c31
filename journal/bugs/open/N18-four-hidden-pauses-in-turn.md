# N18. Four hidden pauses in turn, within a second, can make a few messages silently late

Status: open

**How it shows.** Within 0.7 s, hypervisors hide pauses of the receiver (5.7 ms), the sender (100 ms), the receiver (4.5 ms) and the sender (13 ms). Three messages are 3.7 ms late, and are not named.
That is seed 6,229 of `random_pauses.rs`, the only one of 2,000 days that breaks that test's rule.

**Cause.** The second pause restores the lower bound, so the short round trip after the first counts as real, and the third pause raises no suspicion. Its heartbeats then hide
a part of the upper bound's rise, and the fourth pause gives the echo that has to agree. So [the second check](../../decisions/checking-deliveries-again.md) corrects by 1.2 ms, and not by 5.7.

**A lead.** Do not learn a shorter round trip while the upper bound has risen with the lower one. That was not tried, and may cost needless reports on a path with jitter.

**Test,** expected to fail: `four_hidden_pauses_in_turn_make_nothing_silently_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
