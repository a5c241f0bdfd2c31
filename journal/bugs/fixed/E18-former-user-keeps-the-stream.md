# E18. A former user kept a stream

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A user asked for a restart just after a reload had taken its stream, and could attach again.

**Cause.** That of [E17](E17-sinks-stop-undoes-a-reload.md).

**Fix.** That of E17.

**Cost.** None.

**Test.** `the_restart_of_a_stream_that_a_reload_has_replaced_leaves_its_successor_alone`. It failed before the fix.

The first script asks for version 1 of the rings, and so cannot be played. It holds with version 2.
