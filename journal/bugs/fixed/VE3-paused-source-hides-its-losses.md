# VE3. A paused `hawsersrc` hid its losses from the sender and the log

Status: fixed

**Found by** the outside test of the fixes of desks and rings (a model).

**How it showed.** While a pipeline was paused, 1,615 messages were not shown, but the sender counted none as lost, and the log 589.

**Cause.** A lent message never ran out, and nothing after a message that is held is tallied.

**Fix.** A loan ends half a second after the sink would have shown it. The source tells the library that time, and a word of the ring tells the service. This also covers a pipeline that is blocked.

**Cost.** The source looks for its sinks once for each buffer, also when it reads ahead.

**Test.** `a_loan_that_is_kept_too_long_is_lost_once_and_hides_no_later_loss`, attached and linked. It failed with a loan that does not end.
