# KD13. A command on an early connection counts too early

Status: open

Found by the outside test of the fixes of compare-and-set (a model), on real processes. The cause is from reading.

**How it shows.** A client connects 0.7 s ahead. Its bare release is `too_old` after an assignment that was confirmed meanwhile. Its dated one is confirmed, and an assignment that was listed before it was sent then gives control again.

**Cause.** Neither the list's date nor the connection's is an upper bound of when a command was given.

**To try.** Use the time at which the request's last byte arrived. Nothing has been tried.

**Test.** `tests/open-bugs/drives/kd13-a-command-on-an-early-connection-counts-too-early.py`, on request.
