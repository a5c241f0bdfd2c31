# VC4. Frames of losses starved a slow reader

Status: fixed

**Found by** the outside test of the fixes (a model). No release had it.

**How it showed.** A reader with a small socket, which took 80 of 100 datagrams a second, soon got only `lost` frames.

**Cause.** The fix of G9 let such a frame wait for room. It took the room that a read had freed, so the next message was lost too.

**Fix.** That part is undone. A full socket gets no frame of a loss, and shows a gap in the numbers, as in c538f867. The log and the sender still have each loss. That also covers VC6, in which a long stall left numbers with no frame: they get none.

**Cost.** None against c538f867.

**Test.** `a_slow_reader_of_frames_gets_messages_and_the_rest_count_as_lost`.
