# CB3. An idle `hawsersrc` keeps its pipeline at the old latency

Status: open, fixed in part

**Found by** the second outside test of clients (a model).

**How it showed.** One of two sources had an epoch but no message. The other's frames were shown 1.02 s old at a deadline of 60 ms, with no `hawser-late`.

**Cause.** A source learnt the agreed deadline only from a message, and a pipeline takes the greatest latency.

**Fix.** It now learns it with each epoch. The test is `a_source_with_no_messages_reports_the_agreed_deadline`.

**Left.** A source that has had no epoch still reports its own file's deadline. That has no test.
