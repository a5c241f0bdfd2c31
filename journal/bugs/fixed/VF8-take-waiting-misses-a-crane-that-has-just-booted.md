# VF8. `take --waiting` misses a crane that has just booted

Status: fixed

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** It exited with 0 and said that no crane waits, in 8 of 8 runs.

**Cause.** The command waited only for cranes that were unknown, and this one still counted as the console's own.

**Fix.** Only a word from after the command counts, and the console calls an idle crane for it. With no answer, the crane is named as not heard.

**Cost.** The command wakes the idle cranes that have not spoken since it was given.

**Test.** `a_take_of_waiting_cranes_finds_an_idle_one_that_has_just_booted`. It was run only with the fix; the finder's script failed without.
