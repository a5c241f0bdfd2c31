# XD14. An old command undoes an assignment that was given twice

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** An assignment was given again while it was under way, and both were confirmed. A command for another crane that was 230 ms older than the second then succeeded.

**Cause.** The second only shared the first's outcome, so the desk and the crane never got its date.

**Fix.** It goes on as a repeat once the first is confirmed.

**Cost.** It returns one round trip to the crane and one to the desk later.

**Test.** `an_assignment_that_is_given_again_while_it_is_under_way_counts_from_the_second_time`, with an old assignment, an old release, and a takeover in between.

[Compare-and-set](../../decisions/compare-and-set.md) has since replaced this fix, and the test stays.
