# OK1. A large stream stays paused on an idle thread

Status: fixed

Found by [an outside check](../../runs/check-of-0.4.md) (a model), by reading a rewritten test and then on real processes. No release had it.

**How it showed.** One thread had streams of 40,000, 150 and 150 messages a second, and was starved for 3 s. The large one came back up to 10 s later, where 0.3.0 took 0.6 s.

**Cause.** One step could at most quadruple what still ran. So no measurement showed room for that stream, until the doubt of a line that stands had grown. The unit test used a factor that the line never gave.

**Fix.** A step may now be by 64.

**Test.** `it_moves_back_only_into_room_and_at_once_if_that_is_large` has a thread that is 4% busy.
