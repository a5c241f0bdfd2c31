# YO7. A takeover from a host that is still dead has no line

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A host was drained, got its crane back and died. While it was down, `explain --fleet` lacked the takeover from it.

**Cause.** Only a host's own word counted for a move to it. So the standby seemed to have had the crane all along.

**Fix.** For a host that does not answer, the word of the crane's former host counts. Such a move gets no reason that only the new host could rule out.

**Cost.** None.

**Test.** `a_host_that_has_had_the_crane_before_takes_over_from_one_that_does_not_answer`.
