# M1. A reload lost a sender's last outcomes

Status: fixed

Found by the outside test of a whole port's record (a model).

**How it showed.** Commands that never arrived were in no counter.

**Cause.** A send stream's counters were copied when it began to close, before its last tally and its end.

**Fix.** The protocol keeps them until the runtime takes them, as it does a receive stream's.

**Cost.** None.

**Test.** `a_send_stream_that_a_reload_ends_leaves_an_outcome_for_each_message`. It failed before the fix.
