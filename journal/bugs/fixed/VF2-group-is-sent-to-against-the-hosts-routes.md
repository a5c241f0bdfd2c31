# VF2. Commands to a group no longer followed the host's routes

Status: fixed

**Found by** the outside test of the fixes of control and the tunnel (a model).

**How it showed.** A route's `src`, a policy rule, a standby route and a route that had moved were all ignored. The fix of CC7 had caused it.

**Cause.** That fix tied the socket to the interface of the main table's route.

**Fix.** With no `interface` the routes choose again. Each send first checks that the interface of the group's route is still up.

**Cost.** Two more system calls for each such datagram.

**Test.** `a_gateway_with_no_interface_sends_from_the_address_of_the_groups_route`. The finder's script showed the fault first.
