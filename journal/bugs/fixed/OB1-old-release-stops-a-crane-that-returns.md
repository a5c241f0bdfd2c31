# OB1. An old release stops a crane that returns

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A crane that was given back to its first host was released there, long after a take elsewhere.

**Cause.** An unconfirmed release was kept for any later generation.

**Fix.** It is dropped when the crane returns with a higher one.

**Cost.** None known.

**Test.** `a_crane_that_returns_to_a_console_in_a_later_generation_gets_no_old_release`. That fails with the program from before the fix.
