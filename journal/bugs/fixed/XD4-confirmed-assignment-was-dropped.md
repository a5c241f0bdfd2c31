# XD4. A confirmed assignment that the desk has dropped

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A desk's link was cut for 0.6 s in the last round trip of its assignment. The desk dropped the crane, and the host answered 200.

**Cause.** The host counts an assignment as confirmed one trip before the desk. The script held once a desk kept an unconfirmed grant through a cut. But the host still answered 200 if the desk's session ended in that trip, or the desk said that it had dropped the grant.

**Fix.** Both now answer `unconfirmed`, and end the grant.

**Cost.** None.

**What remains.** If the desk is still cut off after 2 s, the host answers 200, and the desk begins when it hears that host. If the crane has moved by then, it is free and the desk has nothing. The other answer would let a failed assignment act, since the host cannot know whether its last note has arrived. Only a commit at the crane ends that.

**Tests.** `an_assignment_that_the_desk_has_dropped_is_not_confirmed`, and for the cut `an_assignment_that_succeeds_holds_although_its_desk_has_not_heard_the_host_for_a_moment`.
