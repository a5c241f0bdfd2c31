# Y1. Path never returns with two addresses

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The centre's name has an IPv4 and an IPv6 address, and the link carries only IPv4. After each blackout, delivery must resume within 500 ms. In the control the name has only the IPv4 address.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/field/y1-path-never-returns-with-two-addresses.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
