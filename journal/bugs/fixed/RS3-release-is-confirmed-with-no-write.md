# RS3. Release is confirmed with no write

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** A backup was unpacked under a released crane. A second release was confirmed, and the crane ran after a boot.

**Cause.** The crane believed its own last write.

**Fix.** It reads its files every 250 ms, and writes over an older line. The console keeps the release too, which covers that interval.

**Test.** `a_backup_that_is_unpacked_under_a_released_crane_is_written_over`. It failed before the fix.
