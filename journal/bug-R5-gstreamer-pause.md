# R5. `hawsersrc` handed over a message seconds late after a pause
Status: fixed

**How it showed.** A pipeline was paused for 2 s. One buffer then reached the sink 2.0 s old, with no `hawser-late`.

**Cause.** The last check was in `create`. GStreamer lets that return during a pause, and holds the buffer until the pipeline plays again.

**Fix.** The element checks again at its pad, by the clock that also counts a suspension. A buffer that is too old is dropped, with `hawser-lost`, and the next has `DISCONT`.

**Test,** which failed before: `a_buffer_that_waited_through_a_pause_is_lost`.

**The first case.** `gst_pause.py` passes.

**Cost.** A pad probe for each buffer. Time that a buffer spends in later elements is still the pipeline's own.
