# VF8. `take --waiting` misses a crane that has just booted

Status: open

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** It exited with 0 and said that no crane waits, in 8 of 8 runs.

**Cause.** `await_word` waits only for cranes that are unknown, and this one still counts as the console's own.

**Still open.** It should wait for a word that is newer than the command, and wake idle cranes for it.

**Test.** [Its script](../../../tests/open-bugs/control/vf8-take-waiting-misses-a-crane-that-has-just-booted.py) is expected to fail.
