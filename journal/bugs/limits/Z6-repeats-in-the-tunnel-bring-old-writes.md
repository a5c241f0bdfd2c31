# Z6. Repeats in the tunnel bring old writes

Status: fixed for every flow whose start can be seen. The rest is a limit.

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed.** A change of control ends each flow with ports that the crane's side has answered, also inside GRE or VXLAN, and each session of IPsec, L2TP or PPTP. That holds at both ends and across restarts. A connected socket of the console's host stays refused however long it is silent. See [the decision](../../decisions/writes-without-control.md#flows-of-every-protocol).

**Tests.** `a_udp_flow_that_has_had_answers_ends_with_its_control_unless_its_port_is_listed`, `a_flow_of_any_protocol_stays_ended_while_it_repeats_and_only_for_its_console`, and `a_socket_stays_shut_out_whoever_has_had_its_port_since_and_however_long_it_was_silent`. No real QUIC, SCTP or VPN was run.

**Why no fix can mend the rest.** In each row the tunnel sees the same bytes, at the same times and from the same sockets. So any rule passes both or refuses both.

| this must be refused | and this must pass | both are |
| --- | --- | --- |
| a request that was never answered, repeated after the take | a panel that sends "stop" all the time, and reads nothing | passed |
| a repeat in a protocol with no ports and no session number | a new request in it | passed |
| a repeat from another host | the first request of that host's new socket, at the same port | refused until 150 s of silence or a boot of both ends, and then passed |
| a server's repeat of an old answer | its answer to a new client on the crane, at the same port | the same |
| a repeat whose socket has given its port to another before the console has read it | that other socket's first request | passed, unless the flow has just been refused |

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
