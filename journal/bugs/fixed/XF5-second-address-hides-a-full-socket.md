# XF5. At a host's second address, a full socket lost messages with no number

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** A stalled application with a listening and a connected socket got 92 of 1,500 messages. None was named, and all were `received`.

**Cause.** The gateway asked for the socket with the destination as the source. The kernel sends from the network's first address, and so chose the other socket.

**Fix.** It asks with the source of the route.

**Cost.** One more look at the route each second, for each such address.

**Test.** `a_full_socket_at_a_hosts_second_address_gives_numbered_losses`.
