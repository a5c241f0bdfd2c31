# CB3. An idle `hawsersrc` keeps its pipeline at the old latency

Status: fixed

**Found by** the second outside test of clients (a model).

**How it showed.** One of two sources had no message. The other's frames were shown 1.02 s old at a deadline of 60 ms, with no `hawser-late`.

**Cause.** A source learnt the agreed deadline only from a message, and a pipeline takes the greatest latency.

**Fix.** It learns it with each epoch. Before the first, it asks for no more than the other sources of its pipeline.

**Test.** `a_source_with_no_messages_reports_the_agreed_deadline` and `a_source_that_has_had_no_epoch_asks_for_no_more_latency_than_the_others`.
