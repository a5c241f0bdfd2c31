# B11. An assignment after a reload fails

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** An assignment just after a reload failed, as if the crane had gone.

**Cause.** The epoch of the stream that the reload had removed ended later, and counted as a break.

**Fix.** A stream that has left the board tells it nothing more.

**Test.** `the_end_of_a_stream_that_a_reload_has_removed_ends_no_assignment`. It failed before the fix.
