# Y11. Interface by its other name

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A path's `interface` is an `altname` that `ip link` lists. The path must work, or the operator must be told the name to use. In the control the file has the first name.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y11-interface-by-its-other-name.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
