# Y10. Hop drops half of what has ecn

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A hop is two links in turn, and one of them drops what is ECN-capable. Nothing else is lost, so the hop must do without ECN. In the control both links drop it.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y10-hop-drops-half-of-what-has-ecn.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
