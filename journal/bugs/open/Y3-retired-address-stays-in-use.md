# Y3. Retired address stays in use

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A relay is being moved to another machine, so its name has both addresses when the ends start. The new machine starts, and the old address leaves the DNS. A centre that restarts then goes to the new one, and the crane must be there too. In the control the name goes from the old address to the new in one step.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/field/y3-retired-address-stays-in-use.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
