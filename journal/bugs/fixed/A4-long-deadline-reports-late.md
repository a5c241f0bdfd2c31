# A4. With a long deadline, losses were reported late

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** Two streams with a deadline of 5 s, one each way, met a blackout of 1 s. Most losses were reported late, by up to 861 ms.

**Cause.** The queue of high-water marks held 1,024, and refused further ones. Fast reports filled it, so the marks that date the outage were dropped.

**Fix.** Its room grows with the deadline. A full queue is thinned by time, and refuses no mark.

**Cost.** Up to 13,000 marks wait in a stream with a deadline of 60 s. Thinning can put a report off by a tick.

**Test.** `each_loss_of_a_long_deadline_is_reported_in_time_however_many_marks_wait`. It failed before the fix.
