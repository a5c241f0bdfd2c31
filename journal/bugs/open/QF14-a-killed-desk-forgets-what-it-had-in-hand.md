# QF14. A killed desk forgets what it had in hand

Status: open

Found by the outside test of the fixes (a model), on real processes. It is older than those fixes.

**How it shows.** A watcher is killed as it catches up after a stall. In 3 or 4 of 30 kills, 16 numbers are in no frame and no line. The window is about a millisecond for each batch. SIGTERM leaves none.

**Cause,** a guess. `in_hand::sort_out` writes its note in the notebook of the host's stream, and the log reads that of the peer `crane`.

**Left.** Nothing was tried, for lack of time.

**Test.** `tests/open-bugs/drives/qf14-a-killed-desk-forgets-what-it-had-in-hand.py`, on request.
