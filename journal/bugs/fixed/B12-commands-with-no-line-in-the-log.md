# B12. Commands with no line in the log

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A command for an unknown desk, a `not_waiting` take, and all but one crane of a forbidden list had no `command` line.

**Cause.** The handlers returned early, or skipped the line.

**Fix.** Each refusal is logged for each crane of the command.

**Cost.** `take --waiting` logs a line for each crane that does not wait.

**Test.** `a_command_that_is_refused_has_a_line_for_each_of_its_cranes`. That fails with the program from before the fix.
