# PL3. A pending `connect` reaches a desk's next crane

Status: fixed

Found by an outside check (a model), on real processes and on both routes.

**How it showed.** A desk crashed before it had read a SYN. The kernel repeated that after the restart and a new assignment, and the new crane's PLC accepted it.

**Fix.** A desk asks its kernel about each SYN of a connection that it does not know, and refuses a repeat.

**Tests.** `a_request_and_a_call_that_the_desk_has_never_seen…` in `program/tunnel/desks.rs`.
