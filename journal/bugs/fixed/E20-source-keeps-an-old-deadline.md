# E20. `hawsersrc` kept an old deadline

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** After a reload from 1 s to 60 ms, 100 of 100 frames were shown 1.02 s old, with no notice.

**Cause.** The source read this end's deadline once, at its start.

**Fix.** It takes the agreed deadline from each message, and posts a change of latency. Until the pipeline has taken a shorter one, each buffer for a sink that synchronises gets `hawser-late`.

**Cost.** The first buffer with a shorter deadline waits up to half of it for the pipeline.

**Test.** `a_shorter_deadline_at_the_sender_becomes_the_latency_and_no_buffer_is_silently_late`. It failed before the fix.
