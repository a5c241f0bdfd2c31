# Y2. With RPS on loopback, messages for an absent application are confirmed

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** Nothing listened for 640 messages. Only 3 to 17 were named as lost.

**Cause.** The gateway took the lack of an ICMP error at the end of its send for a delivery. With RPS another core makes that error later.

**Fix.** A message for a loopback address is sent only if `sock_diag` shows a socket. A kernel without `udp_diag` gives the same error as one that finds none, so the process once asks for a socket of its own.
At the host's other addresses a NAT rule or a socket that is bound to an interface can be hidden. There the message is sent, and is confirmed only when no error has come for 500 ms.

**Options that were rejected, by reasoning.** To send the message and call it lost: an application that has just started would get it. To wait for the error on loopback too: a firewall that drops it would hide the loss.

**Cost.** A NAT rule that redirects a loopback address with no socket gets no messages any more. A hidden socket's messages are confirmed 500 ms later, and go without GSO.

**What stays open.** Where no socket can be seen, an error that never comes, or comes after the epoch's end, leaves its message confirmed.

**Tests.** `each_message_for_a_closed_port_of_this_host_is_a_numbered_loss`. A test's user namespace may not turn RPS on, so it delays the errors with a queue on `lo`.
