# D15. A sender on a shared core took its lack of time for one stall, and paused late

Status: fixed

**How it showed.** With a quarter of its core and 56 cranes, a sender reported up to 5% of its losses late. 8 of 40 seeds broke the limit of 1% at dd0ef602, and 2 of 40 at 944c5091.
It depends on the phase between the first messages and the stalls, which changes elsewhere had moved.

**Cause.** Only the longest recent stall and its age were kept. If an interval's stall was the longest so far, it passed for a new one, and the starved streams were forgiven. If it was not,
the thread seemed to have its core back, and their wait was excused. So the first pause came after 228 ms, and not after 90.

**Fix.** `Load::stalled_for` counts the intervals in a row with a long stall. Neither excuse holds while those go on. The first half alone paused after 120 ms and mended no seed. With both, none of the 40 fails.

**Test.** `a_sender_that_has_no_time_to_read_its_sockets_still_numbers_nearly_all_in_time`, unchanged.

**Wrong guess.** That ticks waited among the timers after a report with no news. Serving after every report changed nothing.
