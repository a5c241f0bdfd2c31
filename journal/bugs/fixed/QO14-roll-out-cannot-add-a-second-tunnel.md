# QO14. `roll_out` could not add a `[desk_tunnel]` beside a `[tunnel]`

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** Each crane refused its reload, at every run.

**Cause.** Only another kind of unit was restarted.

**Fix.** So is a unit whose tunnels change.

**Cost.** None.

**Test.** `a_second_tunnel_restarts_the_cranes_and_no_host`.
