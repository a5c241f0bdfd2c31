# B13. Hawser desk misses a crane that is the initiator

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** Files written by hand, with the roles of the manual's example: the crane is the initiator. `hawser desk control` must find its host. In the control the host is the initiator.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b13-hawser-desk-misses-a-crane-that-is-the-initiator.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
