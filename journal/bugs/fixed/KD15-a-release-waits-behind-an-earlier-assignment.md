# KD15. A release waits behind another host's earlier assignment

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes.

**How it showed.** A driving desk was assigned a crane whose link had just failed. A release at another host waited 2 s while the desk drove, and could then fail as `not_connected`.

**Cause.** The desk told only the latest time of its reservation's command, so a release could not know that its own date was the later.

**Fix.** The date that a desk tells includes its reservation's. A release that is not surely older voids that, and the desk stops at once. The answer still waits until no crane can commit the assignment.

**Cost.** None.

**Test.** `a_release_waits_for_no_earlier_assignment_of_another_host`, which failed before.
