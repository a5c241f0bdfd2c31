# I19. Old stalls cost a sound controller its crane

Status: fixed

Found by the outside test of control (a model).

**How it showed.** Stalls that had ended 30 s before moved the crane as soon as a standby started.

**Cause.** The lost time had no ceiling, and fell slowly.

**Fix.** Stalls form a series, which ends when the controller has been sound for four times as long as a stall, and at least 1.5 s. Its end, or a take, resets the count. The controller yields only within 1.5 s of a stall.

**Cost.** None known.

**Test.** `stalls_that_are_over_move_nothing`. It failed before the fix.
