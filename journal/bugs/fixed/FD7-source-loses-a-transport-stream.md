# FD7. `hawsersrc ! tsdemux` lost over half of a clean stream

Status: fixed

Found by an outside test of 0.3.0 (a model).

**Cause.** The source took a buffer to be shown at its own timestamp plus the latency. A demuxer gives later timestamps, so the sink held the source's thread for longer, and the source dropped what had waited meanwhile.

**Fix.** The source measures how far each sink's last buffer lies ahead of the newest that it has given, in running time, and allows for that as it does for `ts-offset`. A slow element moves no timestamp, so what waits for one is still lost, and not silently late.

**Test.** `an_element_that_makes_timestamps_later_costs_no_buffers` failed before the fix, with 2 of 4 shown.

**Another case,** found by a second reader (a model). With a sound track that was not played, nearly every message was named late, since the demuxer's unlinked pad counted as a sink that waits for no clock. Such a pad is now left out. `a_pad_with_no_link_makes_no_buffer_late` failed before.
