# I18. Idle spare misses its own stalls

Status: fixed

Found by the outside test of control (a model).

**How it showed.** Both consoles stalled together, and the crane moved to the standby, to which no application wrote.

**Cause.** An idle tick counted as due when it came.

**Fix.** A tick says how late it is, also at an idle end.

**Cost.** None known.

**Test.** `a_spare_that_is_idle_notices_its_own_stalls`. It fails without the fix.
