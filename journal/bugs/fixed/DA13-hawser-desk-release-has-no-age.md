# DA13. Hawser desk release has no age

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A delayed `hawser desk release` undid a later assignment.

**Cause.** The release had no date.

**Fix.** It has `listed_at`, and fails if an assignment of that desk has come since.

**Cost.** A host of c538f867 refuses the new `hawser desk release`.

**Test.** `a_release_that_is_delayed_leaves_a_later_assignment_alone`. That fails with the program from before the fix.
