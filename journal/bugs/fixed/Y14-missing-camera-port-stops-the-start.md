# Y14. Missing camera port stops the start

Status: fixed

**Found by** the outside test of field conditions (a model).

**How it showed.** A service did not start while the interface of an IPv6 group was missing.

**Cause.** Its socket was bound to that interface.

**Fix.** That of G18: the socket is bound to none, and each read checks.

**Cost.** That of G18.

**Test.** `a_gateway_starts_before_its_interface_is_there`, also for a link's own group.
