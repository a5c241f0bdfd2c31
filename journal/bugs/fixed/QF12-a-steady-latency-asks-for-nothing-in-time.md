# QF12. A stream with a steady latency asked for nothing in time

Status: fixed

Found by the outside test of the fixes (a model), on real processes. XS6's fix left it.

**How it showed.** With a deadline of 3 s and a latency of 2.99, all messages of a blackout of half a second were lost.

**Cause.** The receiver looked for a gap only at the head of what it holds.

**Fix.** It looks for the first symbol that it lacks.

**Cost.** With a deadline of 400 ms or more, each mark goes through the symbols that are held.

**Test.** `what_a_blackout_has_taken_is_sent_again_before_its_steady_age`, which failed before.
