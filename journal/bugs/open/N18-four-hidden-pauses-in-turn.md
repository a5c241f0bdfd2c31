# N18. Small hidden pauses in turn, on a path with jitter, can make a message silently late

Status: open

**How it shows.** On a path with 0.5 ms of jitter, hypervisors hide pauses of the receiver (3.3 ms), the sender (2.1), the receiver (1.9) and the sender (3.9) within 0.7 s. One message is 1.1 ms late, and is not named.
That is seed 20,256 of `random_pauses.rs` with pauses in turn, the only one of 4,500 such days that breaks that test's rule.

**Cause.** [The second check](../../decisions/checking-deliveries-again.md#pauses-in-turn) takes a fall of both bounds for a pause only above eight times the mean change of the echoes, which is about three times the jitter.
With half of that limit, a busy sender had 0.40% of its messages named needlessly, against 0.25%. Within the jitter itself no receiver can tell: a quick heartbeat and a slow report are the very samples of a pause.

**A lead.** Leave the ends' own waits out of the samples ([N20](N20-busy-hosts-cause-needless-late-reports.md)). The limit could then come down to the path's own jitter.

**Mended:** larger pauses in turn, as on seed 6,229, with which this bug was first seen.

**Test,** expected to fail: `pauses_in_turn_of_a_few_times_the_jitter_make_nothing_silently_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
