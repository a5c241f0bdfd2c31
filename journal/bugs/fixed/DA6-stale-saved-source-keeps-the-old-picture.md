# DA6. Stale saved source keeps the old picture

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A desk restarted after its disk had been full, old or empty. Its player kept the old crane's picture.

**Cause.** Only the disk had the source, and each save needed a new file.

**Fix.** A copy is in memory, and the newer of the two counts. The file is written in place, which a full disk can take.

**Test.** `the_source_is_kept_in_the_named_state_directory_and_outlasts_an_old_or_empty_disk`. It failed before the fix.

**Not covered.** A desk that loses both its disk and its memory, while its player runs on.
