# B4. A longer deadline at the host loses everything

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** The inventory raises the deadlines from 60 to 150 ms, and the roll-out has reached only the hosts, which come first. The shorter deadline holds, and the way takes 10 ms, so messages must go on. The control reloads every file.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/desks/b4-a-longer-deadline-at-the-host-loses-everything.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
