# G3. Waiting tcp connection is reset

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** A connection that a device on the crane had opened was reset at its first command, 125 s later.

**Cause.** The guard saw only what went towards the crane. That was the SYN-ACK, so the connection counted as never opened, and was forgotten.

**Fix.** `tunnel/flows.rs` follows each flow in both directions, at both ends. See [the decision](../../decisions/writes-without-control.md#flows-of-every-protocol).

**Cost.** Each packet from the crane's side is now parsed and looked up. That was not measured.

**Test.** `a_connection_that_only_the_cranes_side_has_shown_to_be_open_may_wait`.
