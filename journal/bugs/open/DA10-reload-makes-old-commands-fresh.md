# DA10. Reload makes old commands fresh

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** North is paused for 4 s. Some readers, an assignment and a SIGHUP wait for it. South confirms a later assignment meanwhile. The old one must fail with `too_old`. The control has no SIGHUP. It uses desks/rig.py, unchanged.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/desks/da10-reload-makes-old-commands-fresh.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
