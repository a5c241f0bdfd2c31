# DA6. Stale saved source keeps the old picture

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A desk's disk fills up while it shows crane 1. It restarts cleanly, and gets crane 2, which its player must show. With `--old` the disk is sound, but an older copy is put back; with `--empty`, none. In the control nothing happens to the disk.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/da6-stale-saved-source-keeps-the-old-picture.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
