# VW2. The port's view does not name a crane's missing application

Status: open

Found by an outside check (a model) of 16 faults on both routes.

**How it shows.** No application listens at the crane. Its row is a fault and its seconds are `unavailable`, but the cause is only `deadline missed`. `hawser status` at the crane has `no_listener`.

**Cause.** The view does not ask the cranes, and a crane tells its sender only that a message was lost.

**Fixed in part.** A desk that had crashed and restarted left its crane's row with no fault, although an operator sat in the dark. That crane now has `desk_gets_nothing` until it gets a driver, or the desk is released or assigned.
The test is `a_crane_whose_driver_has_restarted_is_not_good_until_somebody_sees_to_that`.

**To try.** Let the view ask the few cranes whose commands are lossy. Nothing was built.

[Its script](../../../tests/open-bugs/operations/vw2-a-crane-with-no-application-is-only-lossy.py) is expected to fail.
