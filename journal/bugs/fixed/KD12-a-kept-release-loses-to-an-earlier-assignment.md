# KD12. A kept release loses to an assignment with an earlier date

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes.

**How it showed.** A host did not hear a desk, and kept its release. An assignment that was listed 0.3 s before arrived after it, at another host. When the link healed, the desk drove on.

**Cause.** Doubt counted for a release only while its caller waited. That was for a client which releases a desk at all hosts and assigns it again at once.

**Fix.** Doubt counts for a kept release too. The desk tells the age of the last release that it has obeyed, and a kept one yields only if that may be as late as itself, and the assignment seems later ([QF4](QF4-an-earlier-release-voids-a-kept-one.md)).

**Cost.** One field in the notes. A kept release can end an assignment that has followed it by less than the desk's delays to both hosts and the clocks' drift in the cut, if no other host has released the desk.

**Test.** `a_kept_release_wins_against_an_assignment_with_an_earlier_date`, which failed before. `a_release_that_has_failed_ends_no_assignment_that_has_followed_it_closely` now also has slow notes.
