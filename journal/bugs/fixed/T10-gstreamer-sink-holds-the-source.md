# T10. The README's GStreamer receiver lost 45% on a perfect link

Status: fixed

**How it showed.** A black-box test found it, on real processes. The README's two pipelines, over one loopback path, lost 3,639 to 3,989 of about 8,000 packets. A `queue` after `hawsersrc` hid it.
So did the project's test, which put a `fakesink` in the place of the screen. That sink does not synchronise by default.

**Cause.** The source told the pipeline that it buffers without limit, so the sink added its `processing-deadline` to the latency. The sink then held the source's only thread until after
a frame's deadline. The next frame's messages ran out in the library meanwhile.

**Fix.** Before a sink that synchronises, the source does buffer: a thread reads ahead (`reader.rs`). A message that came in time may leave until the sink is to show it, which is the same time as if it had left at once.
The last of a burst leaves just after that time, so for 20 ms more a buffer leaves with `hawser-late`. Later it is a loss. As in the library, what waits at a hand-over is lost.
If no sink synchronises, nothing has changed.

Two other designs were dropped before they were built. To report that the source does not buffer makes each sink warn, and still loses all but the first message of a burst.
A plain queue inside the element would give a slow application old buffers in silence.

**Tests.** `a_sink_that_waits_for_the_clock_costs_no_buffers` failed before, with 1 of 20 shown. `what_waits_for_a_slow_pipeline_is_lost_and_not_late` passed before too, and guards the other side.
The test of the README's example now plays it with a sink that synchronises, and with one that does not. No test covers the hand-over while the source reads ahead.

**The first case.** `gst_readme.py`: none is lost, twice with `autovideosink` and once with `fakevideosink`. There was no real screen.

**Cost.** Before such a sink, one thread and up to 1,024 messages. An element between the two can see a buffer after its deadline with no notice, by at most the pipeline's own latency, as it can behind a `queue`.
Before other sinks, the source looks for each buffer whether one has begun to synchronise.

## The attack

A black-box test attacked it, on real processes. These held: the first script; a take, a release and a restart while the source reads ahead; and `rtpbin`, `rtpjitterbuffer` and `multiqueue`. These did not, and are fixed:

- **A regression.** Before an `input-selector` that had chosen another pad, the source panicked and ended the pipeline. A release build would have had undefined behaviour. GStreamer gives null for such a pad's links,
  and the binding of `iterate_internal_links` does not check. The search for sinks now uses `forward`, which does. Test: `a_source_outlasts_a_time_in_which_a_selector_has_chosen_another`.
- **A regression,** found by reading. The search never ended in a pipeline with a loop. It now visits each pad once. Test: `a_source_runs_in_a_pipeline_with_a_loop`.
- A sink's `ts-offset` of 50 ms still cost a third of the packets, since it is in no latency event. The source now reads it from each sink. A negative one counts as zero. Test: `a_sink_with_an_offset_costs_no_buffers`.

All three tests failed before. A black-box test then attacked these three fixes, and 17 runs on the release build of the plugin held. A `clocksync` before a sink that does not synchronise still costs most of a burst, as numbered losses, like any slow element. The guide now asks for a `queue` there.

As a second reading, the black-box test found no changed test weaker, but asked for both kinds of sink in the README's test, and noted that the new test accepted 11 of 20. That one now also demands all of 4 buffers that are 500 ms apart.

**A second reading** of those two changes, by reading: both tests are stricter. The README's test plays its old case and one more, with the same limits.
The other keeps its 20 buffers, their spacing and its limit. They begin only when the first four have been shown and none is lost, so those do not count for them.
One risk: the four have about 500 ms to spare, so a longer stall of the machine can fail that test with no fault in the source.
