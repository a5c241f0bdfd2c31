# K5. A transfer of the same priority costs video 0.9% after a cut

Status: open

**How it shows.** It takes large frames, and a transfer that fills the radios. Real processes missed 0.85%, and nothing with the transfer at low priority.

**Cause.** A frame gets only every other turn, although the transfer has 2 s of time (`connection/stream/sharing.rs`, `connection/stream/senders.rs`).

**Lead.** Let a stream save up 200 kB of its share beside one with twice its deadline. In a trial the video missed 0.05%. The transfer, which does not fit, went from 2.2 to 4.0%.

**Tests,** expected to fail: `open/k5-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
