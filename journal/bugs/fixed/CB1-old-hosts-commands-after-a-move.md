# CB1. The old host's commands followed the new host's after a move

Status: fixed

Found by the second outside test of clients (a model).

**How it showed.** A program got the new generation's `hoist`, and then the old one's `slew`.

**Cause.** A generation names no controller, so it voided nothing.

**Fix.** A new generation ends the spell.

**Cost.** Unread commands become losses at a move.

**Test.** `a_new_generation_ends_the_commands_of_a_stream_that_runs_or_that_a_reload_has_ended`.
