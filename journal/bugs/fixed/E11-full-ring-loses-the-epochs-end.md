# E11. A full ring lost the end of its epoch

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The program heard of 820 of 1,500 numbers, and of an unclean end.

**Cause.** The events that had found no room were dropped when the stream ended.

**Fix.** They go into the ring's reserve, as a summary if they are too many.

**Cost.** None.

**Test.** `a_full_ring_keeps_its_messages_and_the_end_of_its_epoch_when_the_service_stops`. It failed before the fix.
