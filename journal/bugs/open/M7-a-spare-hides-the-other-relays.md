# M7. A spare hides the other relays

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M7: a crane takes its spare's presence at a relay for its controller's, and so waits at relays that its controller cannot reach. Each pool has four relays. The crane's centre loses its routes to the first two of each. With --control the crane has no spare.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/record/m7-a-spare-hides-the-other-relays.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
