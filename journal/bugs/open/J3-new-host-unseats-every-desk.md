# J3. New host unseats every desk

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** To add a host with a new crane must not take the other cranes from their desks. The new host is in the centre `east`, which sorts before `north`. With --control it is in `west`.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j3-new-host-unseats-every-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
