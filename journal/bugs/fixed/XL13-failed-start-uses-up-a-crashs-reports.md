# XL13. A start that failed after a crash used up the crash's reports

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The next start failed at another crane's port. No run then had the line `late_earlier`.

**Cause.** The notes were erased as their lines were queued, and a start that fails writes no line.

**Fix.** The notes of `late_earlier`, `left_unread` and `unreported` follow their lines through the log's queue, and are erased once those are written.

**Cost.** After such a start, a framed reader may get the crash's `late` frame twice.

**Test.** `a_start_that_fails_uses_up_nothing_that_a_crash_has_left`, which failed before the fix. The script holds.
