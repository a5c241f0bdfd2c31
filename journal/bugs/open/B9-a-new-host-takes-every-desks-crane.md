# B9. A new host takes every desks crane

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** The inventory gets a third centre, `east`, and the changed files are reloaded. No port of a desk changes, so each must keep its crane. In the control the centre is called `west`.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b9-a-new-host-takes-every-desks-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
