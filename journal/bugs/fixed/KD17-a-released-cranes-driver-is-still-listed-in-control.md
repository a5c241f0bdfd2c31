# KD17. A released crane's driver is still listed in control

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes.

**How it showed.** A host died. Another took and released its crane while it briefly did not reach the driver. That stayed listed in `control`, though the crane obeyed nothing. KD7's fix brought this.

**Cause.** A desk with a route to one host dropped the whole offer of another that no longer had the crane, and so its demotion.

**Fix.** It takes a demotion in the revision for which that was made, and leaves only its route alone.

**Cost.** A crane's release that is `unconfirmed`, at a host that has just lost the crane, can end the drive when that host next reaches the desk. An assignment in between prevents that.

**Test.** `a_driver_hears_that_a_host_has_taken_and_released_its_crane_meanwhile`, which failed before.
