# WC1. A crash drops the frames that wait for a stalled reader

Status: fixed

Found by the outside test of the last fixes of rings and gateways (a model).

**How it showed.** A framed gateway's reader stalls until its socket is full, and the service is killed. 179 of 400 numbers never got a frame, though the log had them all.

**Cause.** The frames were only in memory, and only a clean stop wrote them to the notes.

**Fix.** Each frame that waits has a note, which is erased when the frame is sent (`noted_frames.rs`). Only those from the first changed one on are written again.

**A trial patch was not taken.** By reading, it missed a merge in the middle of the queue and the frames for another host. With `checked = true` it would have panicked at a full socket, since a mark has no encoding in a note.
A clean stop had that panic before. Marks now get no note.

**Test.** `the_frames_that_wait_for_a_stalled_reader_outlast_crashes_and_stops`. It failed before the fix.
