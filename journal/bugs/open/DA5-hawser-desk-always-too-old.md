# DA5. Hawser desk always too old

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** `hawser desk control --host` over a link with a round trip of 260 ms, to a sound and idle host, must work. In the control it is 100 ms. It uses field/rig.py and its delay_line.py, unchanged.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/field/da5-hawser-desk-always-too-old.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
