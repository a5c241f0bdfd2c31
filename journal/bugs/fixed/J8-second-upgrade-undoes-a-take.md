# J8. Second upgrade undoes a take

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** After a downgrade and a second upgrade, a taken crane was released, and a waiting one obeyed.

**Cause.** 0.2 writes only the file of the id, and leaves the copy in memory as it is.

**Fix.** By [one rule](../../decisions/both-ends-keep-a-release.md) its later take wins. The link that each of its starts makes voids an older copy.

**Test.** `a_downgrade_and_a_second_upgrade_leave_each_crane_as_it_was`. It failed before the fix.
