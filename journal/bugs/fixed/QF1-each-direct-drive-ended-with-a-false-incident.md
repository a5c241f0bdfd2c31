# QF1. Each direct drive ended with a false incident

Status: fixed

Found by the outside test of the fixes (a model), on real processes.

**How it showed.** Five seconds after a drive's end, the crane logged a gap of 4.7 s. It came with the fix of KL6.

**Cause.** The connection that waits for the former driver had a recorder like any other.

**Fix.** It records nothing.

**Cost.** None.

**Test.** `the_time_after_a_direct_drive_is_no_incident`, which fails with the old program.
