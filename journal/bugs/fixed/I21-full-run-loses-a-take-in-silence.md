# I21. Full run loses a take in silence

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A take while `/run` was full was lost at a later restart, with no alarm.

**Cause.** A write to memory dropped its error.

**Fix.** It is repeated every 100 ms, and so is the making of the file. `state_not_saved` is raised meanwhile.

**Test.** `a_take_that_a_full_memory_cannot_hold_raises_an_alarm_and_is_written_later`. It failed before the fix.
