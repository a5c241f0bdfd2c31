# LE1. What a closed stream has left misses the next queue

Status: open

**Found by** the tests of `program/accounts/`, once they demanded each epoch's end from linked readers that die (a model).

**How it showed.** A linked program dropped its `Events`, a reload replaced its receive stream, and it took a new `Events`. That began with the next `NewEpoch`.
The old epoch's `EpochEnded` never came, although `Events` promises that events stay for the next reader. Unread `Lost` and `Late` events wait in the same place. 12 of 13 runs of four seeds failed so.

**Cause.** `Peer::note_stream_removed` forgets a closed stream, so `assign_queue` gives it no later queue.

**Not tried yet.** The peer could keep a bounded number of closed streams until they are read. Their unread messages must still be counted, and each refers to its peer.
Until then, keep one `Events`, or read the rest through the old handle's `Stream::events`, as the random test does.

**Test.** `the_next_queue_gets_what_a_reloaded_stream_has_left` is expected to fail. [The README](../../../README.md#known-issues) lists it.
