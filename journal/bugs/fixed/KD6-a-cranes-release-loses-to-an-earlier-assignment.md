# KD6. A crane's release loses against an assignment with an earlier date

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes. No release has it.

**How it showed.** An assignment was listed 0.3 s before a crane's release, and arrived first. The release was `too_old`, and the desk drove.

**Cause.** The console read the assignment's time off the question, which has its arrival.

**Fix.** The host gives the console's order the assignment's own date, as it does for a desk's release.

**Cost.** None.

**Test.** `a_cranes_release_wins_against_an_assignment_with_an_earlier_date_that_arrives_first`.
