# S11. A few more misses in the second after healing

Status: open

**How it shows.** Six of 136,000 swarm runs miss 8 to 18 messages more than without their faults.

**Cause.** In seed 770082103 the repair limit regrows slowly beside an upload. In 770000568 the lossy path stays first after the fault (`connection/session.rs`), and a `budget` leaves one copy. Six other seeds are not traced.

**Lead.** None has been tried.

**Tests,** expected to fail: `open/S11-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
