# XT1. A console's stall fails a take that follows a release or a start

Status: fixed

Found by CI, as a rare failure of `a_take_that_a_full_memory_cannot_hold…`, and traced by the outside study of CI's failures (a model).

**How it showed.** The take failed with "another console has just taken control", though none had.

**Cause and fix.** It is the console's half of [OG2](OG2-a-stall-makes-a-take-seem-older-than-the-cranes-start.md), which was fixed first. The crane's answer waited for the console, so the crane's last command seemed later than it was. The console asks again while the order is in doubt.

**Cost.** Up to two more round trips before such a take fails.

**Test.** `a_take_just_after_the_cranes_start_succeeds_although_its_console_stalls`.
