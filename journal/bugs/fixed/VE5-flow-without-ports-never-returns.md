# VE5. A tunnel flow without ports never returned after a change of control

Status: fixed

Found by the outside test of the fixes of desks and rings (a model).

**How it showed.** After a release and a take, 0 of 50 packets of protocol 253 arrived, each from a new socket. c538f867 carried all.

**Cause.** All packets of such a protocol between two hosts counted as one flow. Once that had ended, nothing could open another.

**Fix.** [Only what can begin again is ended](../../decisions/writes-without-control.md#a-flow-must-be-able-to-begin-again): the flows inside GRE, IP in IP, EtherIP and VXLAN, and each session of IPsec, L2TP and PPTP. Other packets with no ports pass, as pings do.

**Cost.** Their repeats pass too, which is [a limit](../limits/Z6-repeats-in-the-tunnel-bring-old-writes.md). IPsec or L2TP with a fixed session number must still pause for 150 s.

**Tests.** `packets_that_name_no_flow_go_on_after_a_change_of_control`, `a_connection_inside_another_tunnel_is_reset_in_that_tunnel_and_the_next_one_passes`, and the system tests' `swarm-`, which failed before the fix. No real GRE, IP in IP or IPsec was run.
