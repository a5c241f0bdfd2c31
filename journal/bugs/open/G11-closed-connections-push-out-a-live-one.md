# G11. Closed connections push out a live one

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A poller opens one TCP connection for each request, 17,000 in all. The PLC closes each with a reset, as many small stacks do. One other connection is idle meanwhile. The peer never has over nine at once, so that one must go on. With --control the PLC closes with a FIN.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g11-closed-connections-push-out-a-live-one.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
