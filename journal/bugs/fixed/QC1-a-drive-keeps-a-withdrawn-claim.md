# QC1. A direct drive kept a withdrawn `distance`, so messages were silently late

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** A reload lowered `distance` before the line got shorter. With a queue one way, 400 of 400 messages came after 75 to 82 ms of 60, with no report.

**Cause.** Both ends kept the claims with which the drive began.

**Fix.** A lower `distance` ends the drive, and `fleet --dry-run` says so. A lower `min_delay` or a wider `clock_error` gives the desk a new connection in the same drive.

**Cost.** The first needs a new assignment, and the second begins new epochs.

**Test.** `a_direct_drive_outlasts_a_longer_distance_and_ends_with_a_shorter_one` and `a_direct_drive_gets_a_new_connection_only_for_a_min_delay_below_that_of_its_start`. Both failed before.
