# VH1. A console undoes its own release, because of a take that came before it

Status: fixed

Found by an outside test of recent fixes, on real processes.

**How it showed.** North is cut off, and south gets the crane. North releases, the crane boots, and north's link returns. North's `take_waiting` got the crane, which obeyed 178 commands in 4 s. It came with RC4's fix.

**Cause.** The crane counts any term that the console has not heard as a take after the release, and the console dropped its release on that word.

**Fix.** A Wait ends no release. If it says `ended`, the console keeps the release in its old term, so it does not ask for the crane, and does not stop it either.
Another console's `take_waiting` still got the crane: [VH1b](VH1b-other-console-undoes-a-later-release.md).

**Cost.** If the take did follow the release, and the crane boots before that console has heard of it, that console needs a take.

**Test.** `a_console_that_has_missed_a_take_does_not_undo_its_later_release_after_a_boot`, in virtual time.
