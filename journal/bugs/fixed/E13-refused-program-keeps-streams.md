# E13. A refused `events()` kept streams

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A third program got `InUse` for a stream of which nobody had a handle.

**Cause.** It took one stream after another, and undid nothing.

**Fix.** It takes all or none.

**Cost.** None.

**Test.** `a_refused_call_keeps_no_stream`. It failed before the fix.
