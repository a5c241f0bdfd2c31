# VB10. An old unconfirmed release undid a later take

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A console released a crane that was off, and later took it. It then booted from a backup from between the two, or the take was made by 0.3 and it was upgraded again. It released the working crane.

**Cause.** An unconfirmed release was repeated whatever the crane's term.

**Fix.** It is [saved with the last term that the console was told or offered](../../decisions/both-ends-keep-a-release.md#a-release-that-is-not-confirmed), and ends if the crane has a later one. A take that needs a handshake always begins a term.

**Cost.** A console of 0.3 ignores the release. If it gets a crane in a new term with no take, the next upgrade leaves that crane running.

**Test.** `a_backup_with_a_release_that_was_not_confirmed_undoes_no_later_take`. It failed before the fix.

**A release with no term.** A console that has not heard its crane since it started knows none. Its release has an id, which both ends save, so the crane obeys it once. The crane keeps only the last such id, so a backup from before two of them still stops it once.
Test: `a_backup_with_a_release_from_before_the_crane_was_heard_undoes_no_later_take`, which failed before.
