# B3. A release of cranes cuts off a desk

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A client that may only release cranes names a desk as the crane. The desk must keep its crane, and stay usable. The control names a crane that does not exist.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/desks/b3-a-release-of-cranes-cuts-off-a-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
