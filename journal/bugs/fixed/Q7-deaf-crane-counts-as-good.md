# Q7. Deaf crane counts as good

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** No path to the crane worked, but no command was sent, so every second was `good`.

**Cause.** One direction counted as cut only while its messages went unanswered.

**Fix.** [One account of each stream](../../decisions/one-account-of-each-stream.md). The status's `down` and the seconds ask the same function.

**Test.** `a_direction_that_is_cut_is_an_outage_although_nothing_is_sent_in_it`.
