# H24. A take that is not confirmed can act twice

Status: fixed

**How it shows.** Console B takes the crane from A, but misses the confirmation. A takes it back, and is told that it has succeeded. B's take is still running, and displaces A again 40 ms later.
The crane never has two controllers, but the newer command is undone. Random inputs to the fuzz target `consoles` found it, once in 22,000.

**Cause,** by reading. `Candidate::handle_busy` compares only the controller with the one that its take began from. So it cannot see that control went from A to B and back. 0.2.0 has the same comparison.

A boot of the crane, or a retry by `hawser take --all`, let a take act twice in the same way.

**Fix.** [A take is bound to one state of the crane](../../decisions/only-a-take-gives-control.md#a-take-holds-in-one-state).

**Tests.** `a_take_acts_once_at_most` and three planted bugs in `handover/model/runs.rs`. The input is in `fuzz/found/consoles.txt`, and that target no longer excuses a second act after a boot.
