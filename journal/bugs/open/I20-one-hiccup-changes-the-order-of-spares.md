# I20. One hiccup changes the order of spares

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** After one stall of the first standby, chance decides which standby gets a dead controller's crane. In each of up to eight rounds south is stopped for 0.3 s, and north dies just after that. With --control south is not stopped.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i20-one-hiccup-changes-the-order-of-spares.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
