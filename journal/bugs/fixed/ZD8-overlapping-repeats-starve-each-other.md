# ZD8. Repeats that overlap starve each other

Status: fixed

Found by the outside test of the fixes of commands (a model), on real processes.

**How it showed.** The same release or assignment was given every 60 ms without waiting, to a desk whose round trip was 80 ms. Those of the first 2 s failed, although each had acted.

**Cause.** The host merged equal commands into one with a new ticket, so an answer to an earlier ticket confirmed none.

**Fix.** Each release has its own number, and the desk names the last that it has obeyed. A desk's assignments take turns, and equal ones that have waited share the next.

**Cost.** An assignment waits for the desk's last one, for up to 2 s if that one's crane is silent.

**Test.** `commands_that_overlap_are_each_done_in_their_time`.
