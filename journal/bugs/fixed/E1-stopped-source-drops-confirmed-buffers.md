# E1. A `hawsersrc` that stopped dropped messages with no number

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** After a pause and a stop, 1,026 of 3,000 messages were not shown, not on the bus and not in the log.

**Cause.** The source reads ahead, which confirms the messages, and a stop threw them away.

**Fix.** A stop posts them as lost, and gives them back to the service. That logs and counts them, and tells the next program. What no service has logged is posted again when the element leaves `NULL`, since a pipeline empties its bus on the way there. Leaving the messages in the ring was considered and dropped: the service would log as lost those that rightly leave after their deadline.

**Cost.** One more request on the rings' socket.

**Test.** `what_a_source_has_read_ahead_when_it_stops_is_a_loss_for_the_next_program`. It failed before the fix.

**The second fix.** Giving back missed a process that is killed, the losses of a pause and an epoch that had ended. The source now only borrows its messages, and settles each when its buffer leaves. The request is gone.
