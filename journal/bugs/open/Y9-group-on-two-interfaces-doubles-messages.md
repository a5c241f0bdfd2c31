# Y9. Group on two interfaces doubles messages

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The crane's host has two interfaces on the switch of its cameras. Each datagram that a camera sends to the group must come out once. In the control it has one.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y9-group-on-two-interfaces-doubles-messages.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
