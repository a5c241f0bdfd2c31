# VH8. A console's old backup stops a working crane of c538f867

Status: fixed

Found by an outside test of recent fixes, on real processes.

**How it showed.** Release, backup, take, restore: the crane is released. It came with RC4's fix. A take mends it.

**Cause.** Only the crane judged whether a release has ended, and an old one never says `ended`.

**Fix.** A Busy with no `history` ends the release if it names this console in a later term.

**Cost.** None. An old crane that has booted too still obeys the release, as in [RC4](RC4-ended-release-stops-a-booted-crane.md).

**Test.** `a_crane_that_tells_no_history_ends_a_release_by_naming_its_console_in_a_later_term`. It was run only with the fix; the finder's script failed without.
