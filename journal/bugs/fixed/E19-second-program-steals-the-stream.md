# E19. A restart of the service gave a program's stream to another

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** After 19 of 30 restarts the crane got a spare's commands.

**Cause.** Only the running service knew who had a stream.

**Fix.** A program locks a byte for each stream, in a file that outlasts the service. A time of grace for old holders was dropped: it delays each start, and fails a program that is paused.

**Cost.** One empty file for each user beside the socket, and one descriptor in each program.

**Test.** `a_stream_stays_its_programs_while_the_service_restarts_or_reloads_even_if_that_is_stopped`. It failed before the fix.
