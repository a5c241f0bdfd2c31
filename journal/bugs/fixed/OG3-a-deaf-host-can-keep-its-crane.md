# OG3. A host that does not hear keeps its crane beside a standby that stalls, or just after a takeover

Status: fixed

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes. It costs time, and no wrong answer.

- A standby that was paused for 80 ms every 2 s left the crane to a deaf host for all of 12 s, in 1 of 4 runs. It said the same of its stalls as of having missed the crane, and in the second case the fault may be the crane's.
- A host that had got its crane from a deaf one, and then became deaf too, kept it for 30 s, in 4 of 4. Without that wait, a fault that hits whichever host has the session would move the crane every second.

**Fix.** A standby that has called in vain says so with an intent of its own, *unanswered*. One that only stalls now follows a deaf controller. And a deaf controller keeps a crane that it has just got for 5 s, in place of 30.

**Cost.** A fault that hits whichever host has the session moves the crane every 5 s. No video arrives in such a fault anyway. The 5 s are a choice, and not measured.

**Tests.** `a_spare_that_stalls_follows_a_controller_that_does_not_hear_unless_it_is_as_deaf` and `a_fault_that_makes_each_controller_deaf_moves_the_crane_about_every_five_seconds` failed before. Both run in virtual time, and the cases were not played again on real processes.
