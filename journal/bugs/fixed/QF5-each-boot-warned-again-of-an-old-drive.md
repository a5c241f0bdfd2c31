# QF5. Each boot of a crane warned again of an old direct drive's commands

Status: fixed

Found by the outside test of the fixes (a model), on real processes.

**How it showed.** Every later boot logged the same 33 delivered commands as `unreported`. It came with the fixes of KL7 and QC4.

**Cause.** Desks and hosts repeat such an end for good, and the crane answers none.

**Fix.** Once a host has heard its crane for 2 s after telling an end, it repeats that as confirmed, which raises no doubt.

**Cost.** Only that host's process knows it. So a standby, or a host that has restarted, can raise the doubt once more if its first session with the crane follows a boot.

**Test.** `an_end_raises_doubt_only_until_a_crane_has_been_heard_for_long_enough_after_it`. It came with the fix, whose calls it needs.
