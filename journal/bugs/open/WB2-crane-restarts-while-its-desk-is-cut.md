# WB2. Commands get no number if a crane restarts while its desk is cut off

Status: open

**Found by** the outside test of the last fixes of desks and clients (a model).

**How it shows.** The desk is cut off for 1.3 s, and the crane restarts cleanly meanwhile. It accounts for 50 of about 180 commands. So does c538f867.

**Cause, by reading.** The crane's epoch then ends unclean at the host. The fix of [UA3](UA3-commands-vanish-behind-a-clean-end.md) passes on the desk's end only after a clean one (`Carried::note_end`).

**Fix.** No time, and none was tried. Each change of desk also ends an epoch unclean, so to drop that condition would change the numbers of those too.

**Test.** `tests/open-bugs/run wb2` is expected to fail.
