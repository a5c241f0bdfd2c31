# G6. Controller frame is never repeated

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** The crane's program reads framed commands. It stalls for a second, so its socket overflows, and south takes the crane meanwhile. Each message that it reads afterwards must be from the console that was last named to it. With --control it does not stall.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/connectors/g6-controller-frame-is-never-repeated.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
