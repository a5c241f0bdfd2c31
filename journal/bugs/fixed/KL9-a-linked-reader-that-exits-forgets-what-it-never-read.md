# KL9. A linked reader could forget what it had never read

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** A program that ended by an exception named none of 200 (KL9). Nor did one that died just after a `NewEpoch`, or that hung through nine epochs (KL10).

**Cause.** Its cursor was one place, which a clean exit erased and a new epoch replaced. The rest was inferred from the worker's last eight ends.

**Fix.** The cursor notes each unread run as its worker queues an end or a late loss, and erases it when the program has read it. The notes stay however the program ends.

**Cost.** A program that stops with messages unread gets `LostAfterEnd` for them in its next run.

**Test.** `however_a_program_ends_its_next_run_reports_just_what_it_has_not_read`.
