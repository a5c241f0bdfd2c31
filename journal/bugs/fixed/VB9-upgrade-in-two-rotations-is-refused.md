# VB9. The first run after an upgrade is refused in two rotations

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A crane was in step 2 of a rotation, and its host in step 1 of the move to its own key. The unchanged inventory was refused.

**Cause.** The host's own key takes the place of the second version, so its file seemed to have left that behind.

**Fix.** Such an end does not retire the second version that the inventory states. An end with only derived keys still does.

**Test.** `a_ledger_is_made_in_the_middle_of_two_rotations`.
