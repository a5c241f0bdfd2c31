# A1. Overloaded receiver pauses nothing

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** A receiving thread gets about twice the short messages that it can deliver, on six connections. From 2 s on, some stream must have 99% on time in most seconds. The control sends a fifth as much. Set RATE higher on a core that is not overloaded by 100,000 messages a second.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a1-overloaded-receiver-pauses-nothing.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
