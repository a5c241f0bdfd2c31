# RS13. Console waits for a frozen disk

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** A console that restarted on a frozen disk waited for the thaw, and its standby got the crane.

**Cause.** Each start removed a file of 0.2, even if there was none.

**Fix.** A start looks first, and leaves each removal to another thread.

**Test.** `neither_end_waits_for_a_frozen_disk_at_its_start`. It failed before the fix.

**Not covered.** A crane's very first start makes its lock files, and any start waits for a disk whose reads hang.
