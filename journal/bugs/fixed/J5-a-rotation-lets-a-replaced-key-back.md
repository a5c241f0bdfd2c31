# J5. A rotation lets a replaced key back in

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** One crane had `key_version = 1`, since its old host was not trusted. Step 2 of a rotation of all cranes accepted version 0 again, and that host took the crane.

**Cause.** A run was compared only with the last one, and a later exception may lower a value.

**Fix.** `retired-keys` in the output has the least version of each crane, desk and pool, and each crane's generation. It is written before the hosts' files, and a run that goes below it is refused.
The least version rises only at a rotation's last step, so an unfinished one can go back.

**Still open.** The record begins with the first run of this program, and an older backup of the output turns it back (RS1).

**Cost.** One more file in the output. A number that was raised by mistake stays raised.

**Test.** `a_rotation_can_go_back_until_its_last_step_and_not_after_it` and `no_generation_or_key_version_falls_even_if_the_crane_was_away`.
