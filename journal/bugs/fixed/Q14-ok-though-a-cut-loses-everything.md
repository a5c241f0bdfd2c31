# Q14. Ok though a cut loses everything

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** A crane had fibre (8 ms), microwave (40 ms) and no claim. Its status was `ok`, but a cut of the fibre lost everything.

**Cause.** The judgement of a cut kept the clock bound that only the cut path gave.

**Fix.** A stream is `exposed` if the paths that a cut leaves could not prove its messages to be in time.

**Cost.** Such sites now raise `HawserExposed` until they state `min_delay`.

**Test.** `a_cut_is_not_survived_if_the_clock_bound_of_the_path_that_is_left_uses_up_the_deadline`. The finder's script showed the bug before, and holds.
