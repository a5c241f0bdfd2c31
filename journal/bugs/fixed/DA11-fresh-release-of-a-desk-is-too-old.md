# DA11. Fresh release of a desk is too old

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A desk's release, given 50 ms before the end of a pause, was `too_old`.

**Cause.** A release counted from the start of its host's pause, and had to begin within 2 s.

**Fix.** A release gives nobody control, so it may be of any age. It fails only if it may undo a later assignment, or its client has hung up.

**Cost.** None known.

**Test.** `a_release_that_is_given_at_the_end_of_a_long_pause_acts`. That fails with the program from before the fix.
