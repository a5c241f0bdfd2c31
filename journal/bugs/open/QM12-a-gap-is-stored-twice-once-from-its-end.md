# QM12. A direct drive's gap is stored twice, once from its end

Status: open

Found by the outside test of the monitor (a model), on real processes.

**How it shows.** With a deadline of 2 s, the host stores a crane's cut of 5 s twice. The second gap begins when all flows again, and ends 4 s after its own log line.
It does not show with 500 ms or 1 s. With 200 ms it was seen twice at the crane, on an overloaded machine, and not in 24 further tries.

**Cause.** It was not traced.

**To try.** Trace what dates the second gap. QM4 looks alike. Nothing has been tried.

[Its script](../../../tests/open-bugs/drives/qm12-a-gap-is-stored-twice-once-from-its-end.py) is expected to fail.
