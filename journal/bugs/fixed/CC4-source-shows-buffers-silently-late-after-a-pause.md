# CC4. `hawsersrc` showed buffers silently late after a pause

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** At a deadline of 500 ms, 18 buffers were shown 650 to 1,001 ms old, with no `hawser-late`.

**Cause.** A buffer's timestamp was raised to that of the one before, after its lateness had been judged.

**Fix.** The timestamp is worked out first. A buffer whose timestamp is raised by over 2 ms is named late. To drop it would cost an unordered stream its reordered buffers.

**Test.** `a_buffer_that_a_short_pause_delays_is_named`, which failed before.
