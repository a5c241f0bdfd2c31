# B7. Hawser desk after a take asks the old host

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** `hawser take` moves a crane, and then `hawser desk` is given both hosts. It must find the one that has the crane. The control waits a second between the two commands.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b7-hawser-desk-after-a-take-asks-the-old-host.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
