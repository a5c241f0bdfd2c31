# XL7. After a crash, a reader behind a published port got no `late` frame

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The log named 107 unchecked messages, and the reader had a frame for one.

**Cause.** The trace made the old run note them for no socket. The new run found the proxy's socket, and dropped them as another reader's.

**Fix.** A trace no longer changes which socket counts as the reader, so both runs name the proxy's.

**Cost.** None.

**Test.** `a_reader_behind_a_published_port_gets_the_frames_for_what_a_crash_has_left_unchecked`.
