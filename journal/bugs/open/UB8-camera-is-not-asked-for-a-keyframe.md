# UB8. A new player's request for a keyframe can miss the camera

Status: open

Found by the outside test of clients (a model).

**How it shows.** A player starts during a short cut of the way to the crane, and the camera is never asked. Or the camera has two sources of one payload type, and only one is asked.

**Causes,** by reading. The request is one message, which nothing repeats. `Camera::note` keeps one SSRC for each payload type.

**Fix.** There was no time. The crane could take a loss on that stream for a request.

**Test.** `tests/open-bugs/run ub8` has the two sources.
