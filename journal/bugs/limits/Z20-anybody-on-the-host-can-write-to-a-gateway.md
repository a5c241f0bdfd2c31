# Z20. Anybody on the host can write to a gateway

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed for multicast:** see [G18](../fixed/G18-group-opens-when-its-interface-goes.md).

**What is left.** Any user of the host can send to a gateway's port. A ring keeps other users out.

**Why no default can mend it.** A gateway's table names no user, and the service runs as another user than its application. So two hosts with the same file get the same datagram from the same user, who is the application on one and a stranger on the other.
Any rule passes both or refuses both. To believe the first sender would give the crane to a stranger who is quicker after a boot.

**Not built.** A gateway could name its user. But a datagram has no credentials, and its socket may have closed before the service asks who owns it, so that would refuse honest programs that send once. The host's firewall sees the owner in time (`meta skuid`).

[The manual](../../../docs/limits.md#security) says so.
