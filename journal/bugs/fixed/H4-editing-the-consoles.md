# H4. Editing the list of consoles moves the crane

Status: fixed

**How it showed.** When a list was removed and given again, or a removed controller was listed again, the crane changed hands with no command.

**The cause.** A crane with no list remembered nothing, and left its old file behind. A removal was never saved.

**The fix.** Every responder keeps its record across a reload, and goes on writing a file that it has, with or without a list. It may now have a `state_directory` without one. Each new connection saves its record, so a removal is saved.
A crane has one copy in memory, whatever its directory, so a file that it left in another is not taken for current. One function maps a record to an edited list, for the file, the copy and the reload.

**The tests.** `removing_the_list_and_giving_it_again_moves_no_crane`, `a_controller_that_was_removed_...` and `a_crane_that_restarts_with_no_list_...` fail with the old program. `state/line.rs` tests the mapping.

**The first cases** (`cases.py H4`) pass.

**The cost.** A responder with no list now stays released across a restart too, until its peer takes it.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. The mapping of an edited list showed no fault.
