# RC2. A console's reload or restart forgot the order of its commands

Status: fixed

Found by the outside test of clients' records (a model).

**How it showed.** A dated release was held up, a later take was confirmed, and the console was reloaded. The release then stopped the crane.

**Cause.** Only the connection knew when the last take and release were given.

**Fix.** Both times pass to the next connection. A new process counts them from its start.

**Cost.** A command that is dated before its console started fails, and must be given again.

**Test.** `a_release_that_was_held_up_leaves_a_later_take_alone_across_a_reload_and_a_restart`. It failed before the fix.
