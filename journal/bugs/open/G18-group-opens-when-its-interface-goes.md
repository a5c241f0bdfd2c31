# G18. Group opens when its interface goes

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A gateway at a multicast group is tied to the LAN by a route, as docs/gateways.md advises. That interface then goes down. Datagrams from the link of the modem must still not enter the stream. With --control the interface stays up.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g18-group-opens-when-its-interface-goes.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
