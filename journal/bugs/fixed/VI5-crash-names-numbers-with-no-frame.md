# VI5. After a crash, `late` named messages that never arrived

Status: fixed

Found by the outside test of fixes (a model). CL5's fix caused it.

**How it showed.** An unordered stream lacked 5 to 9, and its gateway was killed. The next run sent `late` for 5 to 14.

**Cause.** The note had one span and one reader. So it covered gaps, messages that still waited in the gateway, and those of an earlier socket.

**Fix.** There is a note for each run of numbers, with its socket (`adapters/noted.rs`). A message enters just before the system call that sends it, and leaves if it is lost. The first case now names 10 to 14.

**Cost.** A search for each message, which was not timed. Two cases still name too many, since the other choice is a silently late message:
- The crash comes between the note and the call, or the kernel drops the datagram unseen. The note and the send cannot be one step.
- A stream has more than 1,024 separate unchecked runs, or the file of notes is full. Runs then cover gaps.

**Test.** `after_a_crash_no_frame_calls_a_number_late_that_its_socket_never_had`. It failed before the fix. The tests in `noted.rs` cover gaps in any order.
