# WA4. One ICMP error still frees a translated flow of the console's host

Status: fixed

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** [VK2](VK2-bounce-frees-a-local-flow-behind-nat.md)'s case, with a panel whose 127.0.0.1 is forwarded to the crane, or whose source port NAT always makes the same. A write from after the release reaches the PLC 2.3 s old. c538f867 has it too.

**Cause.** The console guessed from its list of sockets which might be translated. It left out those on loopback and those at other ports, so an open socket counted as closed.

**Fix.** It asks the kernel's connection tracking for the datagram's addresses before NAT. A translated sender is closed only if no socket has its own port. If the kernel tracks any connection and has no answer for this one, the sender does not count as closed.

**Not chosen.** A wider guess. Any socket that is not connected could be the sender, and nearly every host has one, so [VF3](VF3-new-socket-at-a-fixed-port-stays-refused.md) would be back.

**Cost.** One more question to the kernel for each datagram of a closed socket at a known port. Where it has no answer (`notrack`, another zone, no `CONFIG_NF_CT_NETLINK`), such datagrams stay refused after a change of control until 150 s of silence.
A NAT without state leaves no entry, so on a host that tracks nothing VK2's guess still decides. That was not played.

**Tests.** `an_answer_that_has_bounced_frees_no_flow_of_a_socket_whose_port_is_translated` and `an_answer_that_has_bounced_frees_no_flow_of_a_translated_socket_on_loopback`.
