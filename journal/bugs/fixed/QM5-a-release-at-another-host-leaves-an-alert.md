# QM5. A restarted driver's release at another host leaves its crane unavailable

Status: fixed

Found by the outside test of the monitor (a model), on real processes. The fix of VW2 brought it.

**How it showed.** The standby confirmed the release, and the crane kept `desk_gets_nothing` for good.

**Cause.** Only the host that was commanded knew of the release.

**Fix.** The desk tells all its hosts that it has been released since its start.

**Cost.** None.

**Test.** `a_crane_whose_driver_has_restarted_is_not_good_until_somebody_sees_to_that`.
