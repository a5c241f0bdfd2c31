# Z20. Anybody on the host can write to a gateway

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed for multicast:** see [G18](../fixed/G18-group-opens-when-its-interface-goes.md).

**What is left.** Any user of the host can send to a gateway's port, since a datagram names no user. No remedy was built. A ring keeps other users out.

[The README](../../../README.md#known-issues) lists it.
