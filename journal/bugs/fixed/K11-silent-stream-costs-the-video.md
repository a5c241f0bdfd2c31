# K11. A silent stream with a short deadline costs the video 0.3%

Status: fixed

**How it shows.** On a recording of 5G, the video misses 0.30% beside one message a second with a deadline of 34 ms, and 0.053% alone. With 2 ms of jitter it costs nothing.
The project ships no recordings, so the test draws random delays. There the video misses 0.23%, and keeps its 99.9% alone.

**Cause.** `most_urgent` in `path/deadlines.rs` sized the queue for that stream, so the radio's delay counted as congestion. That did the stream no good: it missed half of its messages all the same.

**Fix.** A path stops following a stream once over 5% of its packets are late for that deadline, if a stream of the same priority has 20 times its rate and at most 60 ms more time.
So a silent emergency stop still counts on every path that can serve it. One of higher priority always counts, and still costs this.

**Tests.** `a_silent_stream_with_a_short_deadline_costs_the_video_nothing`, and `a_very_light_stream_counts_until_the_path_is_seen_not_to_serve_it`.

**The first case** (`run k11`) misses 0.057%, against 0.30%. With a deadline of 30, 40, 45 and 50 ms in place of 34, it misses 0.056, 0.058, 0.066 and 0.078%.

**Cost.** The wire ratio there is 2.89, against 2.76, since the radio is no longer held back.

**Tried.** With at most *twice* the deadline, a stream of 30 ms still cost 0.40%.

## The attack

A separate review only covered the fix, and found nothing. The moved test is the same, less `known_bug`. The helper in `deadlines.rs` passes no deadline states, so its tests are as strict as before.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.
