# XL2, XF1. Before a mixer, `hawsersrc` showed pictures seconds late and said nothing

Status: fixed

Found by the outside test of clients, and by that of troubles from the field (both models).

**How it showed.** Behind a slow element and a `compositor`, about 240 of 300 pictures came over 0.5 s old, the oldest after 3.5 s. None was named, and the sender counted them as received.

**Cause.** The fix of [FD7](FD7-source-loses-a-transport-stream.md) took a sink's last timestamp less the source's for a demuxer's shift, and forgave that much. A mixer's timestamps follow the clock, so the shift was the source's own lag.

**Fix.** Whether a buffer is late is decided only by the clock, the pipeline's latency and the sink's `ts-offset`. To drop all that is late would bring FD7 back. So a late buffer still leaves, named, if the sink has held the source's own thread for a later timestamp. A buffer from another thread counts for nothing.
A pause used the shift too. It now believes only a timestamp that the source has given, and otherwise names the last two seconds.

**Cost.** With no `queue` before a demuxer, the pictures are shown, but nearly all buffers get `hawser-late`, and their sender counts them as missed. Behind a mixer or a demuxer, a pause names more buffers.

**Tests.** `before_a_mixer_no_buffer_leaves_late_with_no_report` and `what_leaves_late_before_an_element_that_makes_timestamps_later_is_named`. Both failed before the fix. Both scripts hold, and so does FD7's.
