# UB4. A stop drops the frames that wait for a stalled reader

Status: fixed in part

Found by the outside test of clients (a model).

**How it showed.** A reader's socket was full, the link flapped, and the service got SIGTERM. 100 to 263 of 500 numbers had no frame, nor had the end.

**Cause.** A stop cannot wait, so it sent the last frames into the full socket.

**Fix.** A framed stream leaves a sixteenth of the socket free for them. **Cost:** it has that much less room for a burst.

**Left.** By reading, that holds about 15 frames in a socket of the default size. Any further ones are only in the log. To have the next run send them was not tried.

**Test.** `a_reader_whose_socket_is_full_at_a_stop_gets_every_number_and_the_end`. The finder's script failed before the fix, and holds. None shows what is left.
