# I15. Cranes own queue causes a takeover

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A queue on the crane's own radio, which delays both consoles alike, moves the crane from its sound controller to the standby. `takeover_after` is 1 s. The queue towards the crane grows to 1.5 s, stands for 8 s and drains. Nothing is lost. With --control the radio is cut for as long.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/control/i15-cranes-own-queue-causes-a-takeover.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
