# DA9. Moved crane gets no route

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** Two tunnels of one network run on a centre's machine. Reloads move a crane from the first to the second, the new host first. The machine must then reach it. In the control the old host is reloaded first. It uses field/rig.py, unchanged.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/field/da9-moved-crane-gets-no-route.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
