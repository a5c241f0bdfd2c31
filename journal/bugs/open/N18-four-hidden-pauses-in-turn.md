# N18. Hidden pauses in turn, while a route becomes shorter, can make messages silently late

Status: open

**How it shows.** Hypervisors hide equal pauses of the receiver and the sender (3.6 ms), 230 ms apart. The forward route then becomes 2.5 ms shorter, and both ends pause again. Some 20 to 40 messages are about 1 ms late, and are not named.
That is seed 20,152 of `random_pauses.rs` with pauses in turn, the only one of 4,500 such days that breaks that test's rule.

**Cause,** as reasoned and not traced. [The second check](../../decisions/checking-deliveries-again.md#pauses-in-turn) finds the sender's pause by the rise of the upper bound, and the shorter route takes most of that rise back.
A queue that moves from the way back to the way forward, and then drains, gives the same samples. Falls of under three times a path's jitter are not taken for a pause either.

**A lead.** Keep a rise for good once it has lasted beside a rise of the echoes. A first trial of that gained little, and every busy host makes such rises. Leave the ends' own waits out of the samples first (N20).

**Mended:** other pauses in turn, as on seed 6,229, with which this bug was first seen.

**Test,** expected to fail: `pauses_in_turn_while_a_route_becomes_shorter_make_nothing_silently_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
