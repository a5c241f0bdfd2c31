# CC6. A gateway at a link's own IPv6 group took another program's datagrams

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** A server at `[::]:5683` got 0 of 20 requests beside a gateway at `[ff02::fd]:5683`. The fix of G18 had caused it.

**Cause.** Such a gateway was bound to `[::]`, since the group's address needs an interface that may come later.

**Fix.** It binds to the group on loopback, and then dissolves the tie to that interface with `connect`. That needs no privilege, and no second socket when the interface is made again.

**Test.** `a_gateway_at_a_links_own_group_takes_no_datagram_of_a_server_at_its_port`, which failed before.
