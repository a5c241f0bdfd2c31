# KL3. A refused second start stole the notes on the disk

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** After the service's later crash, over 600 delivered messages were named as lost. It came with the fix of [XL6](XL6-full-shm-loses-owed-numbers.md).

**Cause.** The second process moved the file into memory without asking for its lock, so the next run believed that old copy.

**Fix.** It takes the lock first, and has no file if a process holds that.

**Cost.** None.

**Test.** `notes_on_the_disk_move_into_memory_only_once_their_run_has_ended`.
