# VK2. One ICMP error frees a masqueraded flow of the console's own host

Status: fixed

**Found by** the outside test of the last fixes of control and tunnels (a model).

**How it shows.** VH2's case, with the panel on the console's host, bound to its LAN address. A write from after a release reaches the PLC after the take. c538f867 has it even with no error.

**Cause.** The datagram has the whole hop limit, and the kernel finds no socket at the translated address, so it counts as a closed socket's.

**Fix.** It counts so only if no open socket with that port has another address, or another peer. A socket with the flow's own addresses is left out: it is the next of a program
that opens one for each command, and counting it would bring [VF3](VF3-new-socket-at-a-fixed-port-stays-refused.md) back by chance.

**Cost.** The kernel lists its UDP sockets for each datagram of a closed socket at a known port. Such datagrams stay refused after a change of control, until 150 s of silence, if an unrelated socket has the same port at another address or with another peer.

**Test.** `an_answer_that_has_bounced_frees_no_flow_of_a_translated_socket_of_the_console`, which fails with the fix taken out. The finder's script holds. It left two gaps: [WA4](WA4-bounce-frees-other-translated-flows.md).
