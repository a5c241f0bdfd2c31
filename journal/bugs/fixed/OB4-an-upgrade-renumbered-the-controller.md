# OB4. An upgrade renumbered the controller

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** The first console left a list with no numbers in the restart that upgraded the crane from c538f867. The controller was cut off, and the standby got the crane.

**Cause.** That version's copy in memory has no number, so the start checked none.

**Fix.** With such a copy, a start refuses a controller whose number is unwritten and whose place in the list has changed. A written number is believed.

**Cost.** The old file may have written the number that the new place gives. That list is refused too, until the number is written again.

**Test.** `an_upgrade_refuses_a_list_in_which_the_controller_has_slid`. It failed before the fix.
