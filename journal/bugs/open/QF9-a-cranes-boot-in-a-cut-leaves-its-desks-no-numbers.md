# QF9. A crane's orderly boot in a cut leaves a drive's desks with no numbers

Status: open

Found by the outside test of the fixes (a model), on real processes. It is older than those fixes.

**How it shows.** Of the 100 messages of the cut, the driver has no frame for any, and a watcher none for 22.

**Cause,** from reading. The count's note does not outlast a boot.

**Left.** Nothing was tried, for lack of time. It could be saved too. Its notes are told apart by the monotonic clock, which a boot sets back, so they need another order first.

**Test.** `tests/open-bugs/drives/qf9-a-cranes-boot-in-a-cut-leaves-its-desks-no-numbers.py`, on request.
