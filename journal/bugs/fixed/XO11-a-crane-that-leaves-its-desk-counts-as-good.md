# XO11. A crane that leaves its desk behind counts as good

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** A crane went to a host that lacks its driver's desk. The driver got nothing, and the host counted good seconds.

**Cause.** A host looked only at its own desks, and forgot a driver that it had demoted.

**Fix.** The crane has `desk_gets_nothing` from the answer that names such a driver until it gets another, or leaves the host.

**Cost.** A host that restarts with a file that lacks a driving desk raises the same. `hawser fleet` still does not warn of such an inventory.

**Test.** `a_crane_that_leaves_its_driver_behind_is_not_good`.
