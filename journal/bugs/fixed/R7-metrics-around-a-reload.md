# R7. The metrics count twice, or not at all, around a reload

Status: fixed

**How it showed.** After 1,000 messages and a reload, `hawser_sent_messages_total` read 1000, 2000, 3000 while the old stream was closing, or 0 if it had gone (`metrics_after_reload.py`).
`hawser_paused_messages_total` was on every page twice. In the library, a new stream showed the counters of the one that was closing.

**The cause.** Histories and counters were found by name, and a stream that is closing shares its name with its successor. Nothing read the counters of what was removed.

**The fix.** A snapshot lists the closing streams apart. A history is found by the name and the time of opening. A worker sends the last counters of each stream and peer that it
removes to the monitor, which adds them to the totals and only then forgets it. So what comes during the reload is counted too, which a sample before the reload, as in the trial patch, would miss.

**The tests.** `the_totals_count_each_message_once_while_reloads_replace_streams_and_peers` reloads both ends under load, and compares their totals with what the application was told.
`a_new_stream_does_not_show_the_counters_of_the_one_that_is_closing` is the library's case. Both failed before the fix.

**The first case again.** `metrics_after_reload.py`, also with `twice`: it reads 1000 each time, and no series appears twice.

**The cost.** A stream that is closing is no longer listed in the status.

## The attack

By reading only: a departure before, during and after a snapshot, a stream or a peer that no snapshot ever had, and a peer that leaves with streams. Nothing was found.
