# VK3. A second process of a crane starts once its lock file is removed

Status: fixed

**Found by** the outside test of the last fixes of control and tunnels (a model).

**How it shows.** It starts if it also has other directories and another port.

**Cause.** `SoleRun::lock` locks one file, once.

**Fix.** The process also locks [the directory itself](LD5-crane-starts-without-its-lock.md), which cannot be removed. To lock a new file from time to time would leave a gap, and a paused process would not do it.

**Test.** `a_second_process_of_a_crane_does_not_start_once_the_lock_is_removed_whatever_a_stranger_locks`. It fails with the program from before the fix.
