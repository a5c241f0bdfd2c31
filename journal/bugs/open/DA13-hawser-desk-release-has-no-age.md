# DA13. Hawser desk release has no age

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** `hawser desk release --host north` is given while the link to north's API is out for 2.8 s. An operator on north assigns the desk 2.3 s later. The old command must not undo that. In the control the old command is a `watch`, which is dated. It uses desks/rig.py, unchanged.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/desks/da13-hawser-desk-release-has-no-age.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
