# I14. Command at a paused console

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A release at a paused console failed after 5 s, and said that there was no such console.

**Cause.** The search for consoles had a limit, and named silent processes, only for `--all` and `--waiting`.

**Fix.** It always has both.

**Cost.** A host gets 2.5 s to list its cranes, and not 5.

**Test.** `commands_for_a_paused_console_say_so_and_do_nothing_later`. That fails with the program from before the fix.

**A pause just after the start** could come before the server had first looked at its queue, and a waiting command then counted as new. `commands_for_a_paused_console_say_so_and_do_nothing_later` failed once on a busy machine, and reading gave this cause. The queue now counts from the server's start.
