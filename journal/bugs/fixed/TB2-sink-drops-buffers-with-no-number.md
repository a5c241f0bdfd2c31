# TB2. `hawsersink` dropped buffers with no number

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** With the sink's service paused for 2 s, 1,184 of 4,000 buffers were missing, and the receiver had unbroken numbers.

**Cause.** A send fails with no number when its ring is full, and the sink swallowed that error.

**Fix.** The sink's message now gets its number all the same, and a record in the ring's reserve sheds it. Beyond about 1,100 of those, the count waits for the next send, so a sink that stops before that leaves them unnumbered.

**Test.** `what_is_shed_at_a_full_ring_is_a_numbered_loss`.
