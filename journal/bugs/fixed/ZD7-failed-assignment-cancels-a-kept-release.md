# ZD7. A failed assignment cancels a release that waits for its desk

Status: fixed

Found by the outside test of the fixes of commands (a model), on real processes.

**How it showed.** A release failed at a standby that could not reach the desk. An assignment there failed too, or a reload started the desk's connection anew. When the way was back, the desk drove on.

**Cause.** The host dropped the release at the start of any assignment, and with the desk's connection.

**Fix.** It drops it only when an assignment succeeds or a repeat begins, and keeps it through a reload. A restart still forgets it.

**Cost.** None.

**Test.** `a_release_that_has_failed_waits_for_the_desk_through_all_that_does_not_reach_it`.

[Compare-and-set](../../decisions/compare-and-set.md) has since replaced this fix, and the test stays.
