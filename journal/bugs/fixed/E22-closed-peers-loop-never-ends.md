# E22. An attached peer's `events()` outlasted its `close()`

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The loop never ended.

**Cause.** Only the streams were closed.

**Fix.** The peer's handle closes too, and its name gets a fresh one.

**Cost.** A program must ask the endpoint for the peer again after `close()`.

**Test.** `the_events_of_a_peer_end_when_it_is_closed`, linked and attached. It failed before the fix.
