# Q20. Desk blames the wrong host

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** In examples/terminal, desk 1 gets a crane of the south, and has no player. Its status must show the lost video at the south's host, which sends it, and not at the north's. The control gives it a crane of the north.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q20-desk-blames-the-wrong-host.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
