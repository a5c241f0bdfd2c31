# H15. New keys for the controller leave the crane released

Status: fixed

**How it showed.** After the controller's key was replaced in every file, nobody had the crane.

**The cause.** The controller was known only by its key.

**The fix.** If its key is no longer listed, the console of the same name keeps the crane, unless that now has a key which another console had.

**The tests.** `a_controller_that_gets_a_new_key_keeps_the_crane`, which fails with the old program, and the table of edits in `state/line.rs`.

**The first case** (`cases.py H15`) passes.

**The cost.** To give a controller's name to another machine gives it the crane. Release the crane first, or use a new name.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault.
