# QO10. A failed start revived the unit of before the upgrade

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** A new shell in `v4` deployed to `main`. That failed, but left the old unit enabled, which later won the crane's ports.

**Cause.** A failed start did not disable its unit again, and a new shell forgot the instance.

**Fix.** It does, and a file `instance` has the name.

**Cost.** None.

**Test.** `a_unit_that_was_stopped_stays_so_if_it_does_not_start`.
