# H21. A crane's service misses the commands of a trial by hand

Status: open

**How it shows.** North has the crane. Its service is stopped, and its file is run by hand. North takes and releases it, and both are confirmed. North's process restarts, and the service starts again.
The crane then obeys north with no new take.

**Cause.** The service keeps its memory in systemd's `RuntimeDirectory` and `StateDirectory`, and the trial in `/dev/shm` and `NAME.state`. So they share nothing, like [two hosts with one key](../../decisions/only-a-take-gives-control.md).
A `state_directory` in the file prevents it. A console that has stayed up stops the crane with its later term.

**Why it is open.** The two may run as different users, and the unit can write only to its own directories. A lead is that a run by hand looks in those for the crane's files, and refuses to start beside them.

**Test.** `a_service_does_not_undo_a_release_that_a_trial_by_hand_has_confirmed`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
