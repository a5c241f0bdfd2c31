# B10. A drain succeeds with its cranes unheard

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** `hawser drain` runs while the host's link to its cranes is out for a moment. If it says that the host can be stopped, and that is done, the cranes must be at their standby. The control has no outage.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/desks/b10-a-drain-succeeds-with-its-cranes-unheard.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
