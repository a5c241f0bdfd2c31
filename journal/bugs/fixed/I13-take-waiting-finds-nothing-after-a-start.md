# I13. Take waiting finds nothing after a start

Status: fixed

Found by the outside test of control (a model).

**How it showed.** `hawser take --waiting` just after a start succeeded and took nothing, though a crane in reach waited.

**Cause.** A crane that was not heard yet counted as not waiting.

**Fix.** The take waits up to a second for each crane's word. One that gives none is `not_heard`: the command names it, and exits with 3.

**Cost.** With a crane off, `take --waiting` lasts a second and exits with 3.

**Test.** `a_crane_that_is_not_heard_is_not_said_to_be_not_waiting`. That fails with the program from before the fix.
