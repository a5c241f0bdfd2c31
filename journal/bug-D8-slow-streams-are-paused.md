# D8. Slow streams are paused, in both directions

Status: open

**How it shows.** `docs/runtime.md` promises that no stream with under 100 packets a second is paused. But 50 commands a second at the default priority, against the video's direction, lose 52% at twice a receiver's capacity.

**Cause.** The rate that is compared is that of a whole priority on a connection. `connection/pause.rs` then pauses all its streams and all lower ones, both ways.

**Lead.** Spare the slow streams of a paused class. It has not been tried.

**Test,** expected to fail: `a_stream_with_under_100_packets_a_second_is_never_paused`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
