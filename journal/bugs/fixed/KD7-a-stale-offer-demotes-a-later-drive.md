# KD7. An unconfirmed release of a crane ends a drive that was assigned later

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes.

**How it showed.** A host did not reach a desk, got its crane, lost that, and failed to release it. The next host confirmed the desk's assignment. When the first reached the desk again, that became a watcher.

**Cause.** The desk took any offer that it had not seen as new, however long that had waited.

**Fix.** It leaves another host only for one that has the crane. And a new host's offer demotes it only in the revision for which that was made. Otherwise that host must ask the crane again.

**Cost.** One field in the notes.

**Test.** `a_cranes_release_that_has_failed_ends_no_drive_that_the_next_host_has_confirmed`.
