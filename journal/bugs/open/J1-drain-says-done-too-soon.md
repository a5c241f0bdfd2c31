# J1. Drain says done too soon

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** `hawser drain --console` must not succeed while a crane is still this machine's. One of three cranes is out of reach for 3 s as the drain begins. With --control all are in reach. If the drain succeeds, the machine is stopped at once, as its answer allows. The standby must then have every crane.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/operations/j1-drain-says-done-too-soon.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
