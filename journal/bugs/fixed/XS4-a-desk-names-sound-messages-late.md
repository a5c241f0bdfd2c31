# XS4. After a blackout, a desk named a whole deadline of sound messages late

Status: fixed

Found by the outside test at the system's limits (a model), on real processes.

**How it showed.** With a deadline of 10 s it named 780 that were under 21 ms old.

**Cause.** A host's correction is also for the messages on their way, so the desk waited one deadline, and then applied it to all that had come.

**Fix.** It waits only until it has all the numbers of the host's first mark from 200 ms after the correction. The wire is as it was.

**Cost.** Sound messages of about those 200 ms are still named.

**Test.** `a_correction_ends_with_the_messages_that_it_is_for_however_long_the_deadline`, in virtual time. The script held.
