# Q12. Short gaps push out a long one

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** After 50 s of short gaps, only 58 of 150 cranes had a later one of 250 ms in `hawser explain`.

**Cause.** The log's rate limit came before the store.

**Fix.** Every incident is stored first. Long gaps have a limit of their own in the log, and room of their own in the queue to the disk.

**Test.** `a_long_gap_is_logged_and_all_are_stored_in_a_flood_of_short_ones`.
