# B2. Control outlasts a restart

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A roll-out renames the command stream, and reaches the crane last, by a restart. Its controller must then be a watcher. The control gives the crane its new file before the assignment, and restarts it all the same.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/desks/b2-control-outlasts-a-restart.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
