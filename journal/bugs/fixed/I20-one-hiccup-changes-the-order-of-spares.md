# I20. One hiccup changes the order of spares

Status: fixed

Found by the outside test of control (a model).

**How it showed.** After one stall of the first standby, the second often got a dead controller's crane.

**Cause.** A standby that had stalled lost its place in the order, whatever the reason for the takeover.

**Fix.** It loses it only against a controller that limps.

**Cost.** None known.

**Test.** `a_stall_does_not_cost_the_first_spare_its_place_after_a_controller_that_has_died`. It failed before the fix.
