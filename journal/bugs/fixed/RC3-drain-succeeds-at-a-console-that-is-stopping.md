# RC3. A drain succeeded at a console that was stopping

Status: fixed

Found by the third outside test of the core (a model).

**How it showed.** The standby was down, and the console got SIGTERM. The drain said "can be stopped", although the crane had not moved.

**Cause.** A console that stops lists no cranes, and the command took that for done. From reading, `release --all` and `take --all` skipped such a console without a word. And a drain that had been undone went on waiting, and succeeded if the crane then went.

**Fix.** An endpoint that is stopping refuses to list its cranes, and no command takes them for unknown. The list says whether the console drains, and the drain checks that. It also fails if a crane that may be the console's leaves the list, as in a reload.

**Cost.** None known.

**Test.** `a_drain_fails_if_its_console_drops_a_crane_that_has_not_moved`, `a_console_that_is_stopping_never_lists_fewer_cranes_and_its_drain_fails` and `a_drain_that_is_undone_fails_even_if_the_crane_then_goes`. Each failed before the fix.
