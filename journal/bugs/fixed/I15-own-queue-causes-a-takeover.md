# I15. A queue on the crane's own radio gives it to the standby

Status: fixed

Found by the outside test of control (a model).

**How it showed.** With `takeover_after = "1s"`, a queue of 1.5 s that delayed both consoles moved the crane.

**Cause.** The controller's packets were dated by their stamps, and the standby's by their arrival.

**Fix.** A standby's confirmation proves only that it was alive after the offer. So the controller must have been silent for `takeover_after` by the time of the offer. Behind a shared queue, its later packets arrive before that confirmation. The wire is the same. To date the controller by arrival was rejected: one whose own link alone has a queue would keep the crane.

**Cost.** While the queue stands, the standby makes handshakes that fail.

**What stays open.** A radio with a queue for each flow can delay the controller alone, and then still moves the crane.

**Tests.** `a_queue_that_delays_all_consoles_alike_is_no_reason_for_a_takeover`, and the opposite case beside it.
