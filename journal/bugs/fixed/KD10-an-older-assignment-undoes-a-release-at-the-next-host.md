# KD10. An older assignment undoes a release that was confirmed on the crane's word

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes.

**How it showed.** A host that did not hear a driver released it. The crane went to another host, where an assignment with an older list then gave that desk control again.

**Cause.** The crane counted only grants in the age that it tells its next host.

**Fix.** It counts each end of a grant that leaves it with no driver, and an assignment to watch is compared with that age too.

**Cost.** An assignment that was listed before such an end or the crane's last command is refused, if the crane has had a new session since.

**What remains.** An older assignment can still follow the release of a watcher whose crane has a driver ([KD11](KD11-a-watchers-end-voids-a-kept-release.md)), if the crane changes its host within 2 s.
So can one for another host's crane, and no fix can mend that: the releasing host reaches neither the desk nor that crane, so none of those three knows of the release.

**Test.** `an_older_assignment_at_the_next_host_undoes_no_release_that_the_crane_has_confirmed`, for both modes of the desk and of the assignment.
