# H21. A crane's service misses the commands of a trial by hand

Status: fixed

**How it shows.** North has the crane. Its service is stopped, and its file is run by hand. North takes and releases it, and both are confirmed. North's process restarts, and the service starts again.
The crane then obeys north with no new take.

**Cause.** The service keeps its memory in systemd's `RuntimeDirectory` and `StateDirectory`, and the trial in `/dev/shm` and `NAME.state`. So they share nothing, like [two hosts with one key](../../decisions/only-a-take-gives-control.md).
A `state_directory` in the file prevents it. A console that has stayed up stops the crane with its later term.

**Fix.** [Each run leaves a trace](../../decisions/only-a-take-gives-control.md#runs-that-share-no-directory) that all others of the host read.

**Tests.** `a_service_does_not_undo_a_release_that_a_trial_by_hand_has_confirmed`, and `a_release_of_a_crane_with_no_list_holds_for_each_run_of_its_file_until_a_take`.

## If another user removes the trace

A crane with a list then needs a take. One with no list still finds a release in `NAME.state`, or gets it again from its console. Test: `a_service_undoes_no_release_by_a_trial_with_another_file_or_name_even_if_the_traces_are_spoilt`.

**What no fix can mend.** Two runs of any two users, with no directory in common, share only places that a third user can write to as well. Once those are emptied, the second run sees what a first start sees, and a crane that was never released must start by itself. So if the other end lacks the release too, it is lost. [The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
