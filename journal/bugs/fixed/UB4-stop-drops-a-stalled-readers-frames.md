# UB4. A stop drops the frames that wait for a stalled reader

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A reader's socket was full, the link flapped, and the service got SIGTERM. 100 to 263 of 500 numbers had no frame, nor had the end.

**Cause.** A stop cannot wait, so it sent the last frames into the full socket.

**Fix.** A framed stream leaves a sixteenth of the socket free for them. **Cost:** it has that much less room for a burst.

That holds only about 15 frames: of 30 epochs that passed a stalled reader, 22 still had no end. So a stop keeps those that find no room in its notes, and the next run sends them to the same socket.

**Tests.** `a_reader_whose_socket_is_full_at_a_stop_gets_every_number_and_the_end`, and `the_frames_that_find_no_room_at_a_stop_come_from_the_next_run`. A script of each case failed before its fix, and holds.
