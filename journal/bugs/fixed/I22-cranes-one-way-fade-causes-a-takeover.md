# I22. A fade of only the crane's own sending gave it to the standby

Status: fixed

Found by an outside test of 0.3.0 (a model).

**How it showed.** An idle crane's radio sent nothing for 1.8 s, just as its camera started. Its controller was sound, but the standby was nearer, and got the crane.

**Cause.** Silence counts while the crane hears a standby. That shows that it can receive, and not that it can send. The controller was idle, and never got the call from which its silence counted.
A controller that restarts during such a fade cannot finish its handshake, and lost the crane in the same way.

**Fix.** Only a standby's confirmation proves that the crane is heard. So the crane holds that for 400 ms, in which the controller can answer, if the silence may be its own fault: the standby says that it has lately missed the crane or stalled, or the controller's keep-alive is not yet overdue by `takeover_after`. The wire is the same.

**Rejected.** To count an idle controller's silence only from its keep-alive leaves the restart, and makes a real takeover up to one `keep_alive` slower. A new intent for "I hear nothing" needs a new Initiation at each change, which a round trip over 400 ms would never finish.

**Cost.** Those takeovers take 150 to 400 ms longer. The hold replaces the grace of 250 ms for a restart. A hold of 500 ms made a spare that had stalled miss its time in `a_stall_does_not_cost_the_first_spare_its_place_after_a_controller_that_has_died`. A hold of only 250 ms was too short for a controller that must open its trunk again.

**Test.** `a_fade_of_only_the_cranes_own_sending_is_no_reason_for_a_takeover`. Before the fix, the standby got the crane in 34 of its 108 cases.
