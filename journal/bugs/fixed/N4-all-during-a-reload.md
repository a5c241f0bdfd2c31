# N4. `release --all` leaves out a crane that a reload is restarting

Status: fixed

**How it showed.** The command succeeded, and the console still controlled one crane.

**The cause.** A peer was missing from the list of cranes between its old connection and its new one.

**The fix.** The list keeps the cranes from before a reload until that has succeeded. A command is given at once for those that run, and for the others when the reload is over.
The trial patch made the list itself wait, which would have held up the take of every other crane.

**The test** is `a_crane_that_a_reload_is_restarting_is_still_listed_and_released`. It fails without the fix.

**The first case** (`suspected.py all_during_reload`) passes.

**The cost.** If the reload removes a crane for good, `--all` at that moment fails and names it.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault. A take that a reload interrupts is in [H1](H1-confirmed-before-saved.md#the-attack).
