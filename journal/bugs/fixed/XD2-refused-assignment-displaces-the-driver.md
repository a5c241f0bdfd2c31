# XD2. A refused assignment displaces the driver

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A watcher crashed just as it was given control. The answer was `not_connected`, which promises no effect, but the driver had lost the crane.

**Cause.** The host tried again if the desk had had that crane in any mode, and returned the second try's refusal.

**Fix.** A host tries nothing twice. The desk [reserves itself](../../decisions/compare-and-set.md) before the crane is asked, so a desk that has gone gets a refusal, and the driver stays.

**Cost.** One round trip to the desk.

**Tests.** `an_assignment_whose_desk_goes_is_refused_only_if_the_driver_stays` and `an_assignment_that_a_silent_crane_gets_too_late_leaves_both_desks_as_they_were`.
