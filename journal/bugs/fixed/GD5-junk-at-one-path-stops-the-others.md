# GD5. Junk at one path stops the others

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** Forged Initials at one port, 2 million a second, cost the crane that they named 95% of its video on all its paths.

**Cause.** They were queued for that connection and charged to it before any check, so it stayed deferred and was paused.

**Fix.** An opening datagram, or an answer to one, is screened as it is read. What is forged, or replayed in a flood, is charged to nobody. What passes is queued as before. The time for a flood lengthens every slice.

**What failed.** 88d0637f also handled the authentic ones at once. D10's share soon after a stall fell from 0.70 to 0.63, and O5's delay broke its ceiling on a second seed, so it was taken back.
To refuse the authentic answer to a repeated Initial at once cost a live crane beside dead ones a message, on one seed. So that is queued as before, for a second after the Initial.

**Cost.** An authentic opening has its MAC checked twice.

**Test.** `forged_initials_do_not_defer_the_connection_that_they_name`. The script lost no message in 3 runs of 3.
