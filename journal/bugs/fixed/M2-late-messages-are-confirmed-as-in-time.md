# M2. A late message was confirmed as in time

Status: fixed

Found by the outside test of a whole port's record (a model).

**How it showed.** A gateway that was paused handed messages over after their deadline, and the sender counted them as received.

**Cause.** The ledger counted them as late, but not as missed.

**Fix.** Each late message is a miss, also one that a correction of the clock names.

**Cost.** `missed` includes needless `late` reports. A correction that comes after the confirmation is charged to the next messages.

**Test.** `a_datagram_that_ran_out_during_the_hand_over_is_counted_as_late`. It was not run before the fix; the finder's script showed the bug.
