# VC6. Losses of an unordered stream got no frame after a long stall

Status: fixed

**Found by** the outside test of the fixes of readers and sockets (a model).

**How it showed.** A framed reader on loopback stalled, and up to 5,308 of 14,000 numbers of an unordered stream had no frame, though the epoch ended cleanly.

**Cause.** A backlog joined a loss only to the one before it. Losses out of order filled its 1,024 records, and the rest became a range with gaps, which no frame can express.

**What failed.** Frames of losses that went as soon as they had room left a slow reader with nothing else. They were then dropped at a full socket, which gave ordered streams the gap too.

**Fix.** A backlog joins the losses at its end in any order, also for rings. A loss's frame waits until the socket has room for a message behind it.

**Limit.** A socket that can never hold both still sees a gap. So does a reader with over 1,024 separate runs of losses waiting.

**Test.** `a_reader_of_an_unordered_stream_comes_back_to_the_frames_of_all_that_it_has_missed`, and `a_full_socket_gets_the_new_controller_and_epoch_before_their_first_message`, which demands the frame again. Both failed before.
