# WB3. A pause named two seconds of buffers that were shown in time

Status: fixed

Found by the outside test of the last fixes of desks and clients (a model).

**How it showed.** With `udpsink enable-last-sample=false` and 100 buffers a second, one pause gave `hawser-late` to about 170 that had been shown long before.

**Cause.** The fix of [UB2](UB2-paused-sink-shows-a-buffer-silently-late.md) knew how far a sink had come only from its last sample.

**Fix.** A probe on such a sink's pad keeps the timestamp of the last buffer that has entered it.

**Cost.** One more walk to the sinks for each buffer. A way that ends in no `GstBaseSink` still has all of the last 2 s named, since nothing says what it holds.

**Test.** `a_pause_names_no_buffer_that_a_sink_with_no_last_sample_is_done_with`, which failed before the fix.
