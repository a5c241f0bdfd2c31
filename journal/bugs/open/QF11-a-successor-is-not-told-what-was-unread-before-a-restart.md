# QF11. A ring's next reader is not told what the last one had left unread before the service's restart

Status: open

Found by the outside test of the fixes (a model), on real processes. It is older than those fixes.

**How it shows.** A reader hangs, the service is restarted in order, and the reader is then killed. Of 150 messages, 100 are never named to a program. The log has them. After a reload the successor is told.

**Cause,** from reading. The stopping service leaves them to the program that still has the ring, and notes nothing for its next run.

**Left.** Nothing was tried, for lack of time. The service could note what was unread at its stop, and tell a program that attaches with no place.

**Test.** `tests/open-bugs/drives/qf11-a-successor-is-not-told-what-was-unread-before-a-restart.py`, on request.
