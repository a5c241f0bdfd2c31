# H6. A take that failed acts later

Status: fixed

**How it showed.** A console that was paused during its take read the crane's offer seconds later, and took the crane.

**The cause.** Only the tick ended a command, and a reply could be read before it.

**The fix.** The command's times are checked before each reply too.

**The test** is `a_take_whose_time_is_over_does_nothing_when_its_paused_console_goes_on`. It fails without the fix.

**The first case** (`cases.py H6`) passes.

**The cost.** None.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault here. Two other ways for a failed take to act are in [H1](H1-confirmed-before-saved.md#the-attack).
