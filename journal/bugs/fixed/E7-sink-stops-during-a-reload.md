# E7. A sink that stopped during a reload did not end its epoch

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The far end got no end of the epoch.

**Cause.** A restart did nothing while a reload ran, and said that it was done.

**Fix.** A restart is one act of the worker, which waits for nothing. The lock between restarts, reloads and stops is gone.

**Cost.** An attached `restart()` returns before the old epoch has ended.

**Test.** `a_stream_restarts_while_a_reload_waits_for_another_peer`. It failed before the fix.
