# RC3. A drain succeeded at a console that was stopping

Status: fixed

Found by the outside test of clients' records (a model).

**How it showed.** The standby was down, and the console got SIGTERM. The drain said "can be stopped", although the crane had not moved.

**Cause.** A console that stops lists no cranes, and the command took that for done.

**Fix.** It fails if a crane that may be the console's leaves the list.

**Cost.** None known.

**Test.** `a_drain_fails_if_its_console_drops_a_crane_that_has_not_moved`. It failed before the fix.
