# R6. Reports of losses vanish while the log cannot be written

Status: fixed

**How it showed.** Of 800 losses, 679 were never reported after a disk had been full, and 329 after a pipe that does not block had been full. There was no `lines_dropped` (`log_write_errors.py`).

**The cause.** The log's thread ignored every error.

**The fix.** An output that fails is treated as one that blocks, whatever the error: the thread tries again every 20 ms. Meanwhile the streams' backlogs merge their
losses and count what must go. At a stop it waits, for the usual second, only for a pipe that is full.

**The test.** `an_output_that_fails_for_a_while_loses_no_line` has four kinds of error, and failed before the fix.

**The first case again.** `log_write_errors.py`, also with `disk`: all 800 are reported, and every line is whole.

**The cost.** An output that never comes back holds the bounded backlogs in memory. What is unwritten when the process ends is still lost.

## The attack

By reading only: partial writes, an output that never comes back, and a stop while it fails. Nothing was found.

## A stop while the log is blocked

Reports that still waited vanished with the process. Their span is now in [a note](../../decisions/notes.md) until the log has taken them, and the next run writes it as `unreported`.
Test: `losses_that_waited_for_a_blocked_log_are_told_by_the_next_run`, with SIGKILL and SIGTERM. That line has only the span, as has one that stands for over 4,000 runs. Both put more in doubt than was lost.
