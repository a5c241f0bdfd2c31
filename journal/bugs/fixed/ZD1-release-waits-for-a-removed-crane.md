# ZD1. A desk whose dead crane has been removed can no longer be released

Status: fixed

Found by the outside test of the fixes of commands (a model), on real processes.

**How it showed.** A crane died, its driver's release failed, and the crane left the inventory. Every later release failed as `unconfirmed`.

**Cause.** The desk waited for the crane's word on the drive that it had left. Its host told of a crane's removal only while the desk still held the grant.

**Fix.** It tells of that for a drive that the desk is leaving too. The release still waits out the commands' deadline.

**Cost.** None.

**Test.** `a_release_waits_for_no_word_of_a_dead_crane_that_has_left_its_hosts_file`.
