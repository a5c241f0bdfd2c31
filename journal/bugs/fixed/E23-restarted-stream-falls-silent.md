# E23. A restarted stream fell silent in `events()`

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** No message came after `restart()`.

**Cause.** Nobody took the fresh handle's rings.

**Fix.** A restart keeps the stream for its program.

**Cost.** A program that wants to give it up must close the new handle.

**Test.** `a_restarted_stream_goes_on_in_its_peers_events`, linked and attached. It failed before the fix.
