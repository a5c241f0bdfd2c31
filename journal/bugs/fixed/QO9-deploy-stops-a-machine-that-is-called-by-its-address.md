# QO9. `deploy` stopped a sound machine that was called by its address

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** It stopped and disabled the crane, and exited with 0.

**Cause.** It took a name with no file for a machine that has left.

**Fix.** It asks the machine whose file it runs, and refuses if the fleet still has that.

**Cost.** One more `ssh` for a removal.

**Test.** `a_machine_that_is_called_by_its_address_is_not_taken_for_one_that_has_left`.
