# QC10. A direct drive keeps its longer deadline for a round trip after a reload

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** A driver's reload shortens a deadline from 400 to 100 ms, on a line of 150 ms. 15 messages that were written after it had returned came after 151 ms, with no report.

**Cause.** The reload waits for the hosts' streams to close, but not for the drive's.

**Left.** Nothing was tried, for lack of time. The reload could wait for that stream too, or the port leave its epoch at once.

**Test.** `tests/open-bugs/drives/qc10-a-drive-keeps-its-longer-deadline-after-a-reload.py`, on request.
