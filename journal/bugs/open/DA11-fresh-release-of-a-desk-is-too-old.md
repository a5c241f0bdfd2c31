# DA11. Fresh release of a desk is too old

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A desk is released 50 ms before its host's pause of 2.3 s ends. That command is not two seconds old, and must act. In the control the pause lasts 1 s. It uses desks/rig.py, unchanged.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/desks/da11-fresh-release-of-a-desk-is-too-old.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
