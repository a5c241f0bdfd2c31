# VG5. A reload to a name with a slow DNS cut every working path

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** `connect` went from an address to a name, whose server took 3 s. The reload succeeded after 2 s, and 305 commands were lost. It came with 20fdfc2e, and was never released.

**Cause.** A reload waits 2 s for a new name, and then gave the path an empty route.

**Fix.** The source remembers each path's last route (`config/last_routes.rs`). A path that has nowhere to go keeps that route while one of its names is unanswered. That holds for `connect`, relays and pools, in the service and in the library.

**Cost.** The old address stays in use until the DNS answers or gives up. The look-up starts again after the reload, so the move comes 2 s later than it could.

**Not covered.** A path or peer that is renamed in the same reload is a new one, and waits for its name. A name that the DNS fails to find is an outage, as before.

**Test.** `a_path_keeps_its_route_until_the_name_that_a_reload_brings_in_is_answered`. It fails on a build without the fix.
