# M3. Restart and outage blame a rival

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M3: a centre that is cut off just after a quick restart raises `peer_taken`, although no other process has its key. With --control, the cut comes a second after the restart.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m3-restart-and-outage-blame-a-rival.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
