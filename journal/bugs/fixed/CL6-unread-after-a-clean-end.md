# CL6. A message that was read after its epoch's end could be silently late

Status: fixed

Found by an outside test of 0.3.0 (a model).

**How it showed.** The sender stopped cleanly. The receiver's host was then paused unseen, and its program read two commands 2.4 s late. Neither was named.

**Cause.** [CL1](CL1-message-waits-through-a-pause.md) left such a read unchecked for ever, and said nothing.

**Fix.** `Checked::abandoned_until` says that no check will follow: the sender has been silent for 0.8 s, or the session or the stream has ended, or its next epoch has begun. The reader's queue then delivers each such message, and names it `late`. It does the same by itself when its service has died.
At a clean end, the check now also waits for a reader that is behind, for at most a round trip and 100 ms. Without that, a reader that was a few milliseconds behind would have had its last messages named.

**Rejected.** The first form gave the check up at every clean end. So a message that was read just after its stream's close was named, although the session could still check it, and `a_stream_is_added_and_removed_without_disturbing_the_others` failed. An ordinary correction turns the waiting messages into losses. One correction in each tick would name them only after the program may have seen the end and left.

**Cost.** A program that is further behind when its sender stops gets `Late` for its last messages, also if they were on time. `same_host` or a tight `clock_error` avoids that, unless the service dies.

**Tests.** `a_message_that_is_read_when_no_check_can_follow_is_delivered_and_named_as_late`, which failed before, and `the_check_of_a_clean_end_waits_a_little_for_a_reader_and_goes_on_while_the_sender_stays`.
