# Z8. Multicast on a link with no carrier vanishes

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed.** By reading. Datagrams for a group vanished with no line while the interface had no carrier.

**Cause.** Such a send succeeds, and a group has no neighbour to wait for.

**Fix.** After each send to a group, the outlet reads the flags of the interface, which another thread has looked up. With no carrier it raises `gateway_unreachable`, names the message `late`, and its sender counts it as missed. It is not called lost, since a listener on this host may have it.

**Cost.** One more system call for each datagram to a group. The kernel shows a lost carrier up to a second late, and a changed route is seen within two. What goes meanwhile has no number, as in O1.

**Test.** `what_goes_to_a_group_on_a_link_with_no_carrier_is_named`.
