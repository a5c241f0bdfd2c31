# H13. A reload with a read-only disk leaves the crane with no connection

Status: fixed

**How it showed.** The reload and its rollback both failed, and the crane took no more commands.

**The cause.** The file was opened for writing only after the old connection had gone.

**The fix.** A reload opens the files first, and fails before it touches anything if one cannot be made. A crane that has a good file needs no write to start. It keeps its controller, and raises `state_not_saved`.

**The test** is `a_disk_that_fails_makes_a_take_fail_and_the_crane_keeps_its_controller_through_a_reload`.

**The first case** (`cases.py H13`) passes.

**The cost.** None.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault. The new lock is left out where it cannot be made, so a read-only disk still stops no start.
