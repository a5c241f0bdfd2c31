# K11. A silent stream with a short deadline costs the video 0.3%

Status: open

**How it shows.** On a recording of 5G, the video misses 0.30% beside one message a second with a deadline of 34 ms, and 0.053% alone. With 2 ms of jitter it costs nothing.
The project ships no recordings, so the test draws random delays. There the video misses 0.23%, and keeps its 99.9% alone.

**Cause.** `most_urgent` in `connection/path/deadlines.rs` sizes the queue for that stream, so the radio's delay counts as congestion.

**Lead.** Leave it out beside a stream of its own priority that has 20 times its rate and at most twice its deadline. A trial missed 0.057% on the recording. An emergency stop of high priority would still cost this.

**Test,** expected to fail: `a_silent_stream_with_a_short_deadline_costs_the_video_nothing`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
