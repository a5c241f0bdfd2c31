# KD10. An older assignment undoes a release that was confirmed on the crane's word

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes.

**How it showed.** A host that did not hear a driver released it. The crane went to another host, where an assignment with an older list then gave that desk control again.

**Cause.** The crane counted only grants in the age that it tells its next host.

**Fix.** It counts the end of its driver's grant too.

**Cost.** An assignment of control that was listed before the driver left the crane is refused, if the crane has changed its host since.

**What remains.** An older assignment to watch is not compared with the crane's age, so it can still follow such a release. So can one for another host's crane, and any for a desk that had only watched.

**Test.** `an_older_assignment_at_the_next_host_undoes_no_release_that_the_crane_has_confirmed`.
