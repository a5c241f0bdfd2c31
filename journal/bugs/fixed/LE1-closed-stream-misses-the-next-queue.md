# LE1. What a closed stream has left misses the next queue

Status: fixed

**Found by** the tests of `program/accounts/`, once they demanded each epoch's end from linked readers that die (a model).

**How it showed.** A linked program dropped its `Events`, a reload replaced its receive stream, and it took a new `Events`. The old epoch's `EpochEnded` never came, nor its unread `Lost` and `Late`.

**Cause.** A peer forgot a closed stream, so no later queue got it.

**Fix.** The endpoint keeps its closed streams until their last event is read (`endpoint/closed.rs`), also those of a peer that was replaced. A new queue gets them ahead of their successors. A worker still makes losses of their unread messages.

**Cost.** Up to 4,096 closed streams are kept. A send stream is kept only if it has had a queue.

**Test.** `the_next_queue_gets_what_a_reloaded_stream_has_left` was an expected failure. The random test of `program/accounts/` no longer reads through the old handles.
