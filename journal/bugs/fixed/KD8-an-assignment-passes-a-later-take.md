# KD8. An assignment passes a take that has come since its list

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes.

**How it showed.** A take was listed 0.3 s before an assignment of the crane's driver. The take came first, and ended the drive. The assignment then succeeded.

**Cause.** A take counted from its date, which may be too early, while all other commands count from their arrival.

**Fix.** For an assignment it counts from when it began.

**Cost.** A client that takes a crane and then assigns it needs a new `listed_at` in between.

**Test.** `an_assignment_that_was_listed_before_a_take_came_is_refused`.
