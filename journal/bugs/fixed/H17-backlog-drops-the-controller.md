# H17. A full backlog names the wrong controller

Status: fixed

**How it showed.** By reading, and then in a test. A reader that was over 1,024 records behind got one console's name, and then the new epoch of another. That reader can be the log, a program that links the library, or a gateway whose frames the kernel refuses.
The log's limit on lines could do the same, with two hand-overs in one second of a flood of changes.

**Cause.** Beyond its bound, a backlog keeps only the newest epoch that begins. The record that names a controller comes before its epoch's first, so it was dropped with the epoch before.

**Fix.** `runtime/backlog.rs` keeps the last such record, in the place of an earlier one. The bound and the count of dropped records hold as before.

**Test.** `the_controller_that_was_named_last_is_that_of_the_last_epoch`, which fails without the fix.

**Cost.** None.

## The attack

By reading only: the last name of a controller survives each drop, and the counts add up. No fault was found.
