# YO9. A machine that refuses the file with a new tunnel is left stopped

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** The old file was put back, but the old unit was stopped and disabled, and the new one had failed.

**Cause.** `start_on` stopped the running unit first, and its way back only moved the file.

**Fix.** The host checks the new file before anything changes. If the new unit fails all the same, the former one is enabled and started again.

**Cost.** One `hawser check` for each host and roll-out. No real systemd has played it.

**Test.** `deploy::a_host_whose_new_unit_does_not_start_goes_on_with_its_old_one`.
