# QO8. The shift's `upgrade()` stranded a host with a tunnel

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** It restarted the wrong unit, and left the host drained.

**Cause.** The unit's name was fixed, and only a failed drain was undone.

**Fix.** It restarts the unit that is enabled, and undoes the drain if that fails.

**Cost.** None.

**Test.** The test of the shift runs it with no tunnel. The finder's script holds.
