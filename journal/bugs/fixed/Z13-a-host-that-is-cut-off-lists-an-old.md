# Z13. A host that is cut off lists an old assignment

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** A host that was cut off from a desk listed its old assignment as a fact.

**Cause.** It believed the desk's last answer for ever.

**Fix.** It forgets that answer when the link goes down. The assignment is `unconfirmed` until the desk answers anew, and `hawser desk list` prefers a confirmed one.

**Test.** `a_desk_that_is_out_of_reach_is_listed_as_unconfirmed_until_it_answers`. It failed before the fix.
