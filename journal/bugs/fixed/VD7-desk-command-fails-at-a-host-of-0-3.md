# VD7. The new `hawser desk control` failed at a host of 0.3

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** It said "unknown field `listed_at`", and assigned nothing.

**Cause.** Only a crane's release was given again with no date.

**Fix.** One function does that for every command whose date is new: a crane's release, an assignment and a desk's release.

**Cost.** Such a host cannot see that a command was held up on its way.

**Test.** `a_host_that_knows_no_dates_still_changes_its_desks`. It failed before the fix.
