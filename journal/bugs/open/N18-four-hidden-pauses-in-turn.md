# N18. Four hidden pauses in turn, within a second, can make a few messages silently late

Status: open

**How it shows.** Within 0.7 s, hypervisors hide pauses of the receiver (5.7 ms), the sender (100 ms), the receiver (4.5 ms) and the sender (13 ms). Three messages are 3.7 ms late, and are not named.
That is seed 6,229 of `random_pauses.rs`, the only one of 2,000 days that breaks that test's rule.

**Cause.** The second pause restores the lower bound, so the short round trip after the first counts as real, and the third pause raises no suspicion. Its heartbeats then hide
a part of the upper bound's rise, and the fourth pause gives the echo that has to agree. So [the second check](../../decisions/checking-deliveries-again.md) corrects by 1.2 ms, and not by 5.7.

**That seed is mended, and most of its kind.** Days with three to seven pauses in turn showed that it was one of many: 45 of 1,500 broke the rule. An echo is now
lowered when both bounds of a path fall, an echo above any that a drained queue explains ends an interval's wait, and a shorter round trip is learnt only while the heartbeats stay that quick.
None of those days breaks the rule now, but two of 1,500 fresh ones do (seeds 20,129 and 21,330).

**Test,** expected to fail: `a_pause_among_four_others_while_a_path_is_cut_makes_nothing_silently_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
