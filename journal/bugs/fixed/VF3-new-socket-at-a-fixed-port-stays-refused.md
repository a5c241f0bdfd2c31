# VF3. New sockets at a fixed port stay refused after a change of control

Status: fixed

**Found by** the outside test of the fixes of control and the tunnel (a model).

**How it showed.** 0 of 40 commands arrived from sockets that close at once, that are bound to the device, or whose first datagram fills the MTU and is lost.

**Cause.** The console found no socket in the first two cases, and marked only one datagram in the third.

**Fix.** It asks with the device's index, and marks each datagram of a socket that has taken an ended flow's ports until that is answered.
A datagram with no socket is marked as a closed socket's, whose flow is never shut, on two proofs together: it has the whole hop limit, and its flow has had a local socket or has drawn the host's own ICMP error.

**What failed.** To free the ports whenever no socket is found was dropped on paper: a host behind NAT has none either, and its old writes would pass. The hop limit alone would pass a local socket whose port is translated. The ICMP error alone is rate-limited.

**Cost.** A flow whose only answer is in flight at the change of control stays refused until 150 s of silence. So does one on a host whose default TTL is not 64.

**Tests.** `a_socket_for_each_command_goes_on_at_a_fixed_port_if_it_is_bound_to_the_device`, and `sockets_that_close_before_their_datagrams_are_read_go_on_at_a_fixed_port`, which failed before. The finder's script has 40 of 40.
