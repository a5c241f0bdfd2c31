# KL4. At an epoch's end, messages that were named late counted as `received`

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** The receiver was stopped 0.2 s after a queue. Its reader was told that 49 were late, and the sender had 3 as lost.

**Cause.** The fix of [XC4](XC4-sender-does-not-count-late-messages.md) counted all that was unchecked as arrived, when no further tally could come.

**Fix.** Those count as `unconfirmed`, unless the epoch's last tally has come. The recorder still takes them as arrived, so incidents are as they were.

**Cost.** When a receiver closes or control changes hands, about 0.3 s more of messages are `unconfirmed`.

**Test.** `what_is_unchecked_when_the_receiver_closes_is_not_counted_as_received`.
