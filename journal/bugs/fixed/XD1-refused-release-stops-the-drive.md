# XD1. A release that is too old stops the drive

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A release with no date waited at a paused standby, while the assignment was repeated at the crane's host. It answered `too_old`, and the desk lost its crane.

**Cause.** The standby ended the grant before the desk had judged the command. The desk refused the command by one comparison of dates, and obeyed the end by another.

**Fix.** A host ends no grant of a crane that it does not have. It keeps the release itself, with its date, until the desk has judged it once. The crane's own host acts at once, so it answers `overtaken` if the desk then refuses. It also takes the date of its driver's last command from the crane.

A release that comes after its command has failed may be hours late. So it ends a grant that its host did not know of only if it was surely given after the desk got that.

**Cost.** One more verb in the notes.

**Tests.** `a_release_that_is_too_old_leaves_the_desk_as_it_is`, and `a_release_that_has_failed_ends_no_assignment_that_has_followed_it_closely` for the last rule. The model's judge now demands that a desk keeps its crane after `too_old`.

[Compare-and-set](../../decisions/compare-and-set.md) has since replaced this fix, and the test stays.
