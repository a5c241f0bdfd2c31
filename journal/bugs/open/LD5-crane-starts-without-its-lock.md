# LD5. A crane starts without its lock if that cannot be opened

Status: fixed in part

Found by a review of the leads of control (a model).

**How it showed.** With a directory in the place of `/dev/shm/hawser-cranes.lock`, a second process of a crane started with other directories.

**Cause.** There was one file, which any user can spoil or lock. The crane then started with a warning, so that no stranger can keep it from starting.

**Fix.** There are seven spare files. A process locks the first that all users can open, and then looks for a holder in all eight.

**Cost.** Seven more look-ups of a file at each start of a crane.

**Test.** `a_second_process_of_a_crane_does_not_start_if_the_usual_lock_cannot_be_opened`. It fails with the program from before the fix.

**Still open.** If none of the eight can be locked, the crane still starts with a warning. That needs a `/dev/shm` that is missing, read-only or out of inodes, or a user who spoils them all. A second process then starts if it has other runtime and state directories too. A refusal would let any user keep every crane from starting. No other place for the lock was tried. The expected failure is `open_bug_a_second_process_of_a_crane_starts_if_no_lock_can_be_made`.
