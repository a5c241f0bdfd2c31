# CC1. A long pause or cut let an old write through the tunnel

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** A panel repeated a command that it had written during a release. After a pause of 155 s of its console, the PLC got it, 168 s old.

**Cause.** The clock of a flow's silence moved at each packet, by all the time since the last. Only a new epoch or a change of control took time out of it, and a pause or a cut is neither.

**Fix.** The worker's maintenance alone moves that clock, and only while the console can be heard. A step of over a second is a pause, and counts for nothing. The rule that took time out is deleted.

**Test.** `a_crane_forgets_no_flow_of_a_console_that_it_cannot_hear`. The guard's tests now play the maintenance wherever time passes.
