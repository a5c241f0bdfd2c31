# RA3. Runaway pauses the neighbours low streams

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** No `importance`. Crane 3's video is too much for the centre's thread, and is paused. "It alone loses streams", so the light streams of low priority of cranes 4 to 6 must run at least while it is paused. With --control it sends a twentieth as much.

**Cause.** As RA1. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/stress/ra3-runaway-pauses-the-neighbours-low-streams.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
