# QL1. A forked worker kept the notes locked

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** A linked Python program was killed, and its `multiprocessing` worker lived on. The next run had no notes, and named none of 200 messages.

**Cause.** The child had inherited the descriptor with the lock.

**Fix.** That descriptor is now let go at a `fork`, as the other locks are.

**Cost.** None.

**Test.** `test_a_child_keeps_no_lock_of_its_dead_parents_notes`, which failed before the fix. The script holds.
