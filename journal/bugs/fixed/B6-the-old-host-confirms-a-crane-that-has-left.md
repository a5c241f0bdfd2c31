# B6. The old host confirms a crane that has left

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A host confirmed a watch of a crane that had gone to another. The desk got no video, and no `link_down`.

**Cause.** A stream that was being renewed when the session ended counted as heard for ever.

**Fix.** The end of a session clears that, as part of B2's fix. That was not enough: a crane that dies ends no session, and the new test showed that. So a stream that has asked for an epoch in vain for 500 ms no longer counts. The crane must also be heard at the moment of the confirmation, and a crane's stream with no epoch is down for each desk that joins it.

**Test.** `a_host_confirms_no_watch_of_a_crane_that_it_has_lost`. It failed in two runs of three before that.
