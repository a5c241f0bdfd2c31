# WB2. Commands get no number if a crane restarts while its desk is cut off

Status: fixed

**Found by** the outside test of the last fixes of desks and clients (a model).

**How it shows.** The desk is cut off for 1.3 s, and the crane restarts cleanly meanwhile. It accounts for 50 of about 180 commands. So does c538f867.

**Cause, by reading.** The crane's epoch then ends unclean at the host. The fix of [UA3](UA3-commands-vanish-behind-a-clean-end.md) passes on the desk's end only after a clean one (`Carried::note_end`).

**Fix.** That condition is gone, so a change of desks gives `lost_after_end` too.

**Test.** `a_crane_that_restarts_while_its_desk_is_cut_off_gets_numbers_for_all_its_commands`.
