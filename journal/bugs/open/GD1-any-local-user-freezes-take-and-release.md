# GD1. Any local user freezes take and release

Status: open

**Found by** the outside test of guards (a model).

**The case that fails.** A user with no rights sends a console's Unix socket a request that carries a descriptor which is slow to close. The operator's `hawser release` must still stop the crane, and `/health` must still answer. In the control, the descriptor closes at once.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/guards/gd1-any-local-user-freezes-take-and-release.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
