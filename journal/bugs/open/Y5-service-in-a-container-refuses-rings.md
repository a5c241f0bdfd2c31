# Y5. Service in a container refuses rings

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The service has process ids of its own, as in a container, and a program of the right user attaches from outside. In the control both are in one namespace.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y5-service-in-a-container-refuses-rings.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
