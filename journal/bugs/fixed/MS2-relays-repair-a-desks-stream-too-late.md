# MS2. Relays repaired a desk's stream too late

Status: fixed

Found by the outside test of misses (a model).

**How it showed.** With the fibre cut, relays at the edge and fades of 10 ms, the stream of a desk 8 ms away missed 0.17 to 0.22%.

**Cause.** A relay takes the quickest source to be of age zero, but the host gave it the whole encoding window. The planner assumed the same.

**Fix.** The sender follows the least age that its messages bring, and takes that off its plan, its largest burst and its relays' horizon (`send/elsewhere.rs`). The first case missed 0.082%, in one run on a busy machine.
[The decision](../../decisions/forwarding-out-of-order.md) has what failed.

**Cost.** Such a stream has a shorter window, so it may get more repairs and a smaller `largest_burst`. The margin is thin: two of those six streams missed over 0.1%.

**Test.** `a_relays_repairs_allow_for_the_age_that_messages_bring`. It was written with the fix, and not run without it.
