# KD17. A released crane's driver is still listed in control

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes.

**How it showed.** A host died. Another took and released its crane while it briefly did not reach the driver. That stayed listed in `control`, though the crane obeyed nothing. KD7's fix brought this.

**Cause.** A desk with a route to one host dropped the whole offer of another that no longer had the crane, and so its demotion.

**Fix.** It takes a demotion in the revision for which that was made, if no other host has begun to serve it since, and leaves only its route alone. Without that condition, a failed release ended a drive that a later take had kept.

**Cost.** One field in the notes.

**Test.** `a_driver_hears_that_a_host_has_taken_and_released_its_crane_meanwhile`, which failed before, and `a_cranes_release_that_has_failed_ends_no_drive_that_a_later_take_has_kept`.
