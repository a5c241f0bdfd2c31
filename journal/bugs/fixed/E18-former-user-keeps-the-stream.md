# E18. A former user kept a stream

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A user asked for a restart just after a reload had taken its stream, and could attach again.

**Cause.** That of [E17](E17-sinks-stop-undoes-a-reload.md).

**Fix.** That of E17.

**Cost.** None.

**Test.** `the_restart_of_a_stream_that_a_reload_has_replaced_leaves_its_successor_alone`. It failed before the fix.

**Why the finder's script cannot be played.** It asks for version 1 of the rings by itself, and is refused. It holds with version 3.
The service cannot welcome version 1 safely. Such a program writes its counts to words 136 and 144, which now say what it has borrowed. It also knows no spells, so it would hand over a former console's commands.
The manual of c538f867 said to use the library that came with the service, since any release may change the version.
