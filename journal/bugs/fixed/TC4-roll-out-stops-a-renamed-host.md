# TC4. The manual's loop stops a host that was renamed

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** `North-1` became `north-1`. The list had the new name and then the removal of the old, so the loop reloaded the host and then disabled it.

**Cause.** Only an equal name counted as the same machine.

**Fix.** So does a name in another case, and an equal target. That also covers the relays of a pool that is renamed.

**Cost.** Such a machine is restarted. Two names that only DNS joins still look like two machines; `hawser fleet status` then says `unreachable`.

**Test.** `a_machine_with_a_new_name_is_not_left_stopped_under_its_old_one`, which failed before.
