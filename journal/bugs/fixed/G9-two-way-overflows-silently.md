# G9. Two way overflows silently

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** A busy client read 92 of 400 replies, and none was named.

**Cause.** Only a one-way gateway asked for the room in its reader's socket.

**Fix.** The fix of G2 moved that question into `Outlet`, which two-way UDP uses too. Framed messages were still exempt: one that overflowed was a gap in the numbers, and its sender counted it as received. They now need room too, and are otherwise lost in the log and at the sender.

**Cost.** The last few kilobytes of a framed application's socket are not used.

**Test.** `the_replies_that_a_busy_client_has_no_room_for_are_numbered_losses`, which passes since the fix of G2, and `a_slow_reader_of_frames_gets_messages_and_the_rest_count_as_lost` for frames.
