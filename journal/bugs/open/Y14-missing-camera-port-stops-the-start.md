# Y14. Missing camera port stops the start

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A camera's gateway is an IPv6 group on an interface that is not there yet. The service must start, and carry its other stream. In the control the interface is there.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y14-missing-camera-port-stops-the-start.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
