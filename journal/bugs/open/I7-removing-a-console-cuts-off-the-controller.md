# I7. Removing a console cuts off the controller

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** Removing another console from a list like the manual's, which has no `number`s, ends the controller's epoch and moves the crane. The list is north, south, east, and south has the crane. North is removed: the crane is reloaded, then east, and 4 s later south. With --control each entry has its `number`.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/control/i7-removing-a-console-cuts-off-the-controller.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
