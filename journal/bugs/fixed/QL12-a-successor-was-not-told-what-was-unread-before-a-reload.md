# QL12. A ring's next reader was not told what the last one had left unread before a reload

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** A reader hung with 100 unread, the stream was reloaded, and the reader was killed. Only the log had the 100.

**Cause.** Nothing was handed on from a ring whose stream had ended.

**Fix.** When a program goes, what it has not read of such rings becomes `LostAfterEnd` for the next.

**Cost.** The service follows an ended ring for as long as a program that hangs still has it.

**Test.** `the_successor_of_a_reader_that_hangs_through_a_reload_is_told_what_that_had_not_read`, which failed before the fix. The script holds.
