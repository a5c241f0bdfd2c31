# Q1. A survey at a busy hour advises a false `min_delay`

Status: fixed

Found by the outside test of watching (a model).

**How it showed.** Beside an upload, a link of 30 ms got a `min_delay` of 45 ms. Commands later came 66 ms old, with no report.

**Cause.** The least delay that was seen counted as distance, although the queue never emptied.

**Fix.** A direction gets a claim only if it shows that it had room. Its least delay must return in most seconds, and also under the 2 Mbit/s of the probes for the MTU. A burst that overfills it must lengthen its queue.
Steadiness alone is not enough: in the test, an upload with a fixed window held the delay between 82.6 and 83.9 ms.

On a link of 300 Mbit/s that load was too small, and a queue of 27 ms counted as distance. So the least delay must also hold in a burst of at least a quarter of the measured rate.

**Still open.** A queue that stays within about a millisecond under those loads is not seen, as on a link that is far faster than `--up-to`. The `rate` of a busy link is still only its share, and the survey now says so. None of this was tried on real radios.

**Cost.** A link with a policer, or whose route changes, may get no claim. Of 238 directions of 40 random idle sites, none lost its claim.

**Test.** `a_queue_that_other_traffic_keeps_is_not_claimed_as_a_least_delay`.
