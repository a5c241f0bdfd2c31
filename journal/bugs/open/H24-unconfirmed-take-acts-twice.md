# H24. A take that is not confirmed can act twice

Status: open

**How it shows.** Console B takes the crane from A, but misses the confirmation. A takes it back, and is told that it has succeeded. B's take is still running, and displaces A again 40 ms later.
The crane never has two controllers, but the newer command is undone. Random inputs to the fuzz target `consoles` found it, once in 22,000.

**Cause,** by reading. `Candidate::handle_busy` compares only the controller with the one that its take began from. So it cannot see that control went from A to B and back. 0.2.0 has the same comparison.

**Why it is open.** No fix has been tried. A take could also remember the term that it began from, but a crane that has booted may use a term twice.

**Test.** `a_take_that_is_not_confirmed_acts_only_once`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
