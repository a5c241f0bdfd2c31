# H20. Restarts can let a TCP write through that was made without control

Status: fixed

**How it showed.** A console releases a crane with no list. A host behind it writes on a connection in the tunnel. The console takes the crane again, and both ends restart before the host repeats the write.
On real processes, the PLC got it 16.7 s old. The console's restart alone was enough if the crane never heard the release, also with a list.

**Cause.** The guard counted changes of control only in its process. One that had seen none passed connections that it did not know.

**Fix.** An unknown connection never carries data. [The known ones are kept in memory](../../decisions/writes-without-control.md#across-a-restart) for the next process, until control changes.

**Tests.** `restarts_of_both_ends_let_no_write_through_to_a_crane_with_no_list`, `a_crash_of_the_console_after_a_release_that_was_not_confirmed_lets_no_write_through` and
`while_control_stays_a_connection_outlasts_restarts_but_not_a_boot`, which all fail with the old program.
