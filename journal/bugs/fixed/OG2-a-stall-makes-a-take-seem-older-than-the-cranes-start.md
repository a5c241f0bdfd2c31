# OG2. A stall makes a take seem older than the crane's start

Status: fixed

Found as a rare failure of `a_take_that_a_full_memory_cannot_hold…`, and traced by [the outside check under load](../../runs/check-under-load.md) (a model).

**How it showed.** A take some milliseconds after the crane's start failed with "the crane has just been released or restarted". With a pause of 150 ms at the console or at `hawser take`, 18 of 127 did. It erred towards a stop.

**Cause.** Both dates that are compared come from one round trip each, and a slow answer moves each towards a refusal: the command's own, from the API's list, and that of the crane's start.

**Fix.** Each is asked for again if its answer was slow. [XT2](XT2-a-stall-dates-a-take-too-early.md) has the rest.

**Test.** `a_take_just_after_the_cranes_start_succeeds_although_its_console_stalls`, which failed before. The command's own date was checked only by the script that showed it.
