# CL1. A message that waited through a hidden pause was silently late

Status: fixed

Found by the outside test of clocks (a model).

**How it showed.** Two commands with a deadline of 500 ms were returned 2.3 s old, with no `Late`.

**Cause.** A long pause causes a correction with no bound, as a silent sender does. Such a correction was dropped if the last delivery into the queue had been confirmed.

**Fix.** The clock says when a sample has proved a pause. That correction reaches one deadline beyond the last delivery, so waiting messages are lost, and those that were read are named. Doing so for every correction with no bound would cost all unread messages at each clean end.

**Cost.** A proved pause costs the unread messages.

**Test.** `a_hidden_pause_ages_a_message_that_still_waits_and_a_silent_sender_does_not`. It failed before the fix.

**Left, until [CL6](CL6-unread-after-a-clean-end.md).** If the sender is not heard again in that session after the pause, nothing proves it, and such a message is not named. The receiver's clock and packets are then just those of a sender that has died, where the read is on time.
But it never counts as checked: `a_read_after_a_hidden_pause_never_counts_as_checked_if_the_sender_is_not_heard_again`, which needed no change. A correction now also ages what `hawsersrc` has read ahead, which was not tried with a real pause.
