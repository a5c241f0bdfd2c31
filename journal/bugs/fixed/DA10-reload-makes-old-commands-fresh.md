# DA10. Reload makes old commands fresh

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** An assignment and a SIGHUP waited at a paused host, and the assignment then acted.

**Cause.** A reload forgot since when the listener's queue had not been empty.

**Fix.** That record lasts as long as the listener.

**Cost.** None known.

**Test.** `a_reload_does_not_make_an_assignment_that_has_waited_fresh`. That fails with the program from before the fix.
