# T10. The README's GStreamer receiver lost 45% on a perfect link

Status: fixed

**How it showed.** A tester found it, on real processes. The README's two pipelines, over one loopback path, lost 3,639 to 3,989 of about 8,000 packets. A `queue` after `hawsersrc` hid it.
So did the project's test, which put a `fakesink` in the place of the screen. That sink does not synchronise by default.

**Cause.** The source told the pipeline that it buffers without limit, so the sink added its `processing-deadline` to the latency. The sink then held the source's only thread until after
a frame's deadline. The next frame's messages ran out in the library meanwhile.

**Fix.** Before a sink that synchronises, the source does buffer: a thread reads ahead (`reader.rs`). A message that came in time may leave until the sink is to show it, which is the same time as if it had left at once.
The last of a burst leaves just after that time, so for 20 ms more a buffer leaves with `hawser-late`. Later it is a loss. As in the library, what waits at a hand-over is lost.
If no sink synchronises, nothing has changed.

Two other designs were dropped before they were built. To report that the source does not buffer makes each sink warn, and still loses all but the first message of a burst.
A plain queue inside the element would give a slow application old buffers in silence.

**Tests.** `a_sink_that_waits_for_the_clock_costs_no_buffers` failed before, with 1 of 20 shown. `what_waits_for_a_slow_pipeline_is_lost_and_not_late` passed before too, and guards the other side.
The sink in the test of the README's example now synchronises. No test covers the hand-over while the source reads ahead.

**The first case.** `gst_readme.py`: none is lost, twice with `autovideosink` and once with `fakevideosink`. There was no real screen.

**Cost.** Before such a sink, one thread and up to 1,024 messages. An element between the two can see a buffer after its deadline with no notice, by at most the pipeline's own latency, as it can behind a `queue`.
Before other sinks, the source looks for each buffer whether one has begun to synchronise.

## The attack

Nobody else has tried to break it yet.
