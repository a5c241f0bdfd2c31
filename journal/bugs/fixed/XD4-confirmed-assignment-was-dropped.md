# XD4. A confirmed assignment that the desk has dropped

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A desk's link was cut for 0.6 s in the last round trip of its assignment. The desk dropped the crane, and the host answered 200.

**Cause.** The host counts an assignment as confirmed one trip before the desk. The script held once a desk kept an unconfirmed grant through a cut. But the host still answered 200 if the desk's session ended in that trip, or the desk said that it had dropped the grant.

**What failed.** Those two cases first got the answer `unconfirmed`. But a desk that stayed cut off for 2 s still got 200, and had nothing if its crane moved meanwhile.

**Fix.** An assignment is done only on the desk's word that it has taken the grant which [the crane has committed](../../decisions/compare-and-set.md). Through a host the desk keeps that grant from the start.
If the desk was told and its word never comes, the answer is `unavailable`: it may hold. `unconfirmed` still means that it gives no control.

**Cost.** One more answer to handle, which a client must treat as no answer.

**Tests.** `an_assignment_that_the_desk_has_dropped_is_not_confirmed`, `a_direct_drive_is_not_done_before_its_desk_has_said_that_it_may_keep_it`, and for the cut `an_assignment_that_succeeds_holds_although_its_desk_has_not_heard_the_host_for_a_moment`.
