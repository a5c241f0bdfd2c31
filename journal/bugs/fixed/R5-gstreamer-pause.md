# R5. `hawsersrc` handed over a message seconds late after a pause
Status: fixed

**How it showed.** A pipeline was paused for 2 s. One buffer then reached the sink 2.0 s old, with no `hawser-late`.

**Cause.** The last check was in `create`. GStreamer lets that return during a pause, and holds the buffer until the pipeline plays again.

**Fix.** The element checks again at its pad, by the clock that also counts a suspension. A buffer that is too old is dropped, with `hawser-lost`, and the next has `DISCONT`.

**Test,** which failed before: `a_buffer_that_waited_through_a_pause_is_lost`.

**The first case.** `gst_pause.py` passes.

**Cost.** A pad probe for each buffer. Time that a buffer spends in later elements is still the pipeline's own.

## The attack

By reading only; no fault was found. A dropped buffer gets its number and the next one `DISCONT`, also if it is the epoch's first. `create` has returned when the probe takes the lock, so they cannot block each other. A stop forgets the waiting buffer.
A message that runs out just as it becomes a buffer can be reported as both `hawser-late` and `hawser-lost`. A pause that the clock hides does not age the waiting buffer: see [N11](N11-hidden-pause.md). **Not tried:** any new pipeline, or a flush from the application.
