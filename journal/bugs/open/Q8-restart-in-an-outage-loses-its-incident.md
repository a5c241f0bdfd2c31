# Q8. Restart in an outage loses its incident

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** All paths are cut for 10 s. After 6 s the operator restarts the centre, cleanly. The centre's log and `hawser explain` must then have that gap. The control has no restart.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q8-restart-in-an-outage-loses-its-incident.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
