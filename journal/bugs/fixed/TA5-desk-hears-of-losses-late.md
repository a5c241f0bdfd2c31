# TA5. A desk heard of losses late by the length of the outage

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With cuts of 0.8 s, 1,035 of 1,200 losses were reported over 100 ms after their deadline.

**Cause.** That of TA3. The host awaited a whole gap until the deadline of the message after it, although it knew better.

**Fix.** That of TA3. The finder's script now has none, and at worst 30 ms.

**Test.** `numbers_that_the_forwarder_gives_up_are_losses_before_their_deadline_and_later_ones_are_kept`, in virtual time. It needs the new call, so it was run only with the fix. The timing through a real host was checked only by the script.
