# E24. `hawsersrc` ignored a shorter deadline at the sender

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** With 60 ms at the sender and 1 s at the receiver, every frame was shown 1.02 s old, with no notice.

**Cause.** That of [E20](E20-source-keeps-an-old-deadline.md).

**Fix.** That of E20.

**Cost.** That of E20.

**Test.** `a_shorter_deadline_at_the_sender_becomes_the_latency_and_no_buffer_is_silently_late`. It failed before the fix.
