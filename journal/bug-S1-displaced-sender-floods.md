# S1. A displaced sender floods its successor's hop for 60 s

Status: open

**How it shows.** A pool has three relays, and the old sender runs on. One relay crashes, and the receiver restarts. The new sender then loses 22% for 60 s, on a path that has healed. The losses are reported.

**Cause.** The old sender is *taken* at two relays, so no Busy reaches it. It moves to the third. That keeps the attachment of the receiver's last life for 60 s while it carries data (`hop/attachment.rs`), and `hop/pool.rs` sends the whole stream there.

**Lead.** Send no data to a relay without the peer while another of the pool says *taken*. In a trial nothing was lost in six variants. The rule belongs in section 4 of the protocol.
The trial fixes of S1 to S4 have 50 lines together. With them, 3 of 52,500 swarm runs failed in place of 4, and none was new.

**Tests,** expected to fail: `open/S1-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
