# E8. A stop waited for a sink's restart

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** SIGTERM took 10 s with a dead peer.

**Cause.** The restart held a lock until its stream had closed.

**Fix.** A restart is one act of the worker, which waits for nothing. The lock between restarts, reloads and stops is gone.

**Cost.** None.

**Test.** `a_stream_that_restarts_towards_a_dead_peer_holds_up_no_stop`. It took 20 s before the fix.
