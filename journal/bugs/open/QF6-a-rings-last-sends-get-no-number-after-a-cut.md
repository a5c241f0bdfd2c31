# QF6. A ring's last sends get no number at a drive's desks if the crane was cut off

Status: open

Found by the outside test of the fixes (a model), on real processes. It is older than those fixes.

**How it shows.** The crane is cut off, and its service then hangs and is killed. Of 330 sends, 70 are in no frame at the driver, and 17 at a watcher.

**Cause,** from reading. The stream has gone to the host's epoch, and the count's note names only a drive's.

**Left.** Nothing was tried, for lack of time. The note could name the host's epoch too, if the desk does not then number those messages twice.

**Test.** `tests/open-bugs/drives/qf6-a-rings-last-sends-get-no-number-after-a-cut.py`, on request.
