# J12. Downgrade needs no take

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** A crane that had never been taken obeyed its first console after a downgrade.

**Cause.** It had no file, so 0.2 took it for a new crane.

**Fix.** A listed crane writes a reserved term at its first start.

**Test.** The second half of `a_downgrade_and_a_second_upgrade_leave_each_crane_as_it_was`. The finder's script holds with the real 0.2.
