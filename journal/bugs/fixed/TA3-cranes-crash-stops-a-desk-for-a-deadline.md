# TA3. After a crane's crash in a fade, its desk got nothing for a whole deadline

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With a deadline of 5 s, the host had the new epoch after 0.21 s and the desk after 5 s. It came with the forwarding of messages out of order.

**Cause.** The host dropped its own losses of numbers that it had passed over. So it went on awaiting them, the old epoch stayed unconfirmed, and the next one waited.

**Fix.** Every loss is passed on. A receiver reports losses in order, so each says that nothing more comes below its end, and the onward stream gives those numbers up. So does the end of the source's epoch. The desk now has the new epoch after 0.24 s.

**Test.** `a_message_that_a_crash_has_lost_does_not_hold_up_the_cranes_next_epoch`. It failed before the fix.
