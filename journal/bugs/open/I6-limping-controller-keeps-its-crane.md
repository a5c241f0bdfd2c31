# I6. Limping controller keeps its crane

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A controller that stands still for half of its time keeps its crane for ever, beside a sound standby. `takeover_after` is 2 s. North is stopped for 1.5 s in every 3 s. With --control it is stopped for the same share, in stalls of 0.25 s.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i6-limping-controller-keeps-its-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
