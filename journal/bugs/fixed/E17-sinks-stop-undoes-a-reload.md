# E17. A sink's stop undid a reload

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** After a reload and a restart of the pipeline, no program could attach.

**Cause.** A replaced send stream still has a worker while it closes. The restart took that for proof that it was current, removed its successor, and added the old settings.

**Fix.** It restarts only the stream that has the name now. The library's `Stream::restart` is now one change, so no reload comes between its two steps; that part has no test.

**Cost.** None.

**Test.** `the_restart_of_a_stream_that_a_reload_has_replaced_leaves_its_successor_alone`. It failed before the fix.

**Still open.** E7 and E8.
