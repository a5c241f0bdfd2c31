# KD14. A drive returns with its crane after its host's boot

Status: open

Found by the outside test of the fixes of compare-and-set (a model), on real processes. The cause is from reading.

**How it shows.** A host does not reach a direct driver, and boots. The crane is removed and put back, the host restarts, and the desk drives on. KD5's fix brought this.

**Cause.** `Stay::has_ended` believes an edit only from the line of runs that served the desk.

**To try.** None is known that keeps KD5 fixed. We kept that fix, since KD5 ended sound drives. Nothing has been tried.

**Test.** `tests/open-bugs/drives/kd14-a-drive-returns-with-its-crane-after-a-boot.py`, on request.
