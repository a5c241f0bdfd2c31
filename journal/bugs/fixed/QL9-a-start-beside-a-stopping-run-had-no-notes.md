# QL9. A start beside a run that was still stopping had no notes for good

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** Its crash, much later, left 100 messages in no frame. The alarm blamed a lack of room.

**Cause.** The lock was tried once.

**Fix.** A start waits up to 4 s for it. The alarm names both causes.

**Cost.** A second start of a file that goes on running takes 4 s longer, unless a path's port or a crane's lock refuses it first.

**Test.** `a_start_waits_for_the_notes_of_a_run_that_is_stopping`. The script failed before the fix, and holds.
