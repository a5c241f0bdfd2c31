# S6. One burst of 20 packets makes a restart take 0.7 s

Status: open

**How it shows.** A receiver's restart takes over 500 ms in 13 of 300 runs on 5G alone, at worst 662 ms. With both radios it does in 2 of 300. Fades of 10 ms did no such harm in 288 runs.

**Cause.** A new process sends one datagram in each tick of 20 ms (`connection/transmit.rs`), so 20 lost packets are 400 ms.

**Lead.** Send hop reports every 5 ms in the first 500 ms without a session, as `TailTimer` does for marks. It has not been tried. A whole centre that restarts would make four times the requests.

**Tests,** expected to fail: `open/S6-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
