# VJ2. Messages that were still held missed their correction

Status: fixed

Found by the outside test of the new check for hidden pauses (a model).

**How it showed.** With a steady latency of 990 ms of 1 s, the receiver hid 45 ms as the route grew, and the sender as much half a second later. In 5 of 6 runs, about 60 messages were silently late.

**Cause.** A correction names only what has been delivered. The rest relied on a lower bound, but the bound stayed if the sender's pause had restored the echoes, or if too few had come.

**Fix.** Each correction limits the bound in `History` for the stamps whose bracket has the short echo. If too few echoes came to lower the bound, the last one's doubt returns with the next echo, for the deliveries in between.

**Cost.** After a needless correction, the held messages are delivered that much sooner, or are lost if their time is up. On 200 days with no hidden pause and a deadline of 60 ms, as many were lost and named as before.

**Tests.** `messages_that_are_still_held_when_a_pause_is_corrected_are_not_silently_late` and `the_last_echo_before_a_cut_of_the_way_back_counts_until_the_next`. Before the fix, each of their cases had 35 to 174 silently late.
