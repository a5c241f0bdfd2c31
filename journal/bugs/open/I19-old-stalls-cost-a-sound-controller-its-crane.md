# I19. Old stalls cost a sound controller its crane

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** Stalls that ended half a minute ago move the crane from a sound controller, a moment after its take was confirmed. North limps for 15 s while its standby is down, and is then sound for 30 s. It is given a take, and the standby starts. With --control it never limps.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i19-old-stalls-cost-a-sound-controller-its-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
