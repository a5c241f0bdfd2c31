# R1. `send_at` made an idle endpoint shed a whole stream
Status: fixed

**How it showed.** Two streams sent 4,000 messages a second that were 20 ms old. The endpoint raised `overloaded`, and shed 11,145 of 24,000.

**Cause.** A message's age was taken for the time that it had waited for the thread, and over 15 ms of that is an overload.

**Fix.** The library gives the time of the call separately, to `Connection::send_queued`. C, Python and GStreamer send through it. For a gateway the two times are the same.

**Tests.** `a_messages_age_before_it_was_queued_is_no_wait_for_the_thread`, `a_message_that_was_made_earlier_waits_for_the_worker_only_from_its_send`. Both use the new argument, so they cannot run without the fix.

**The first case.** `send_at.rs` sheds nothing. It asserts a rate on real threads, so it is not among the project's tests.

**Cost.** Eight bytes for each waiting message.

## The attack

With the message's own time in place of the time of the call, both tests failed. Nothing else was tried.
