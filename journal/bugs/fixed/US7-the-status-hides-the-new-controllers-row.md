# US7. After a take, a crane's row was its standby's

Status: fixed

Found by a trial of a shift as a new user (a model).

**Cause.** The row was that of the host at which the crane was worst. A former controller remembers its misses for a minute, and a standby that is cut off says `down`. The controller may not even list the crane among its worst.

**Fix.** The row is that of the host that serves the peer, with what the others add. The command asks again by `ids` for what a standby has listed.

**Tests.** `a_cranes_row_is_its_controllers_with_the_misses_that_its_former_host_remembers`, `a_cranes_row_is_its_controllers_with_what_the_other_hosts_add`.
