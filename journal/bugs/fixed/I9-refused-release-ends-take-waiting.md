# I9. Refused release ends take waiting

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A standby's release failed while the crane was off. `take_waiting` then worked at no later boot.

**Cause.** Every release was repeated until it arrived, and a crane that has booted obeys any console's.

**Fix.** A console that has been told that the crane is not its own only asks whether that still holds. It sends no challenge, and repeats nothing.

**Cost.** A release of a crane that is known to wait no longer switches `take_waiting` off. It had always been reported as failed.

**Test.** `a_standbys_release_that_has_failed_does_not_keep_a_booted_crane_waiting`. It failed before the fix.
