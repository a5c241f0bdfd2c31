# LD5. A crane starts without its lock if that cannot be opened

Status: fixed

Found by a review of the leads of control (a model).

**How it showed.** With a directory in the place of `/dev/shm/hawser-cranes.lock`, a second process of a crane started with other directories.

**Cause.** There was one file, which any user can spoil or lock. The crane then started with a warning, so that no stranger can keep it from starting.

**What failed.** Seven spare files. They did not help if `/dev/shm` was read-only or out of inodes, or if a user spoiled them all.

**Fix.** The process also takes a read lock on the same range of `/dev/shm` itself. That needs no file, and nobody can refuse it, since a directory cannot be opened for writing. If a stranger's read lock hides it, the next process looks in `/proc/locks`. The spares are gone.
A process loses such a lock when it closes any descriptor of the directory, so `boot_files` keeps its own open. The one file stays for programs that link the library and list `/dev/shm` themselves.

**Cost.** Two descriptors for each process.

**Tests.** `a_second_process_of_a_crane_does_not_start_if_the_usual_lock_cannot_be_opened`, and `a_second_process_of_a_crane_does_not_start_if_no_file_can_be_made_for_the_lock`, which replaces the expected failure and fails with the program from before the fix.

**What stays.** Processes that share no `/dev/shm` count as two hosts ([Z9](../limits/Z9-two-hosts-run-one-cranes-key.md)). With none at all, the crane starts with a warning.
