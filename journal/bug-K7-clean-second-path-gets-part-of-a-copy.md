# K7. A clean second path gets only part of a copy

Status: open

**How it shows.** Random networks 901002 and 901380 miss 0.14 and 0.06%, and copies nothing.

**Cause.** `connection/schedule/ratios.rs` multiplies the two losses. A clean *second* path makes that zero, so one copy is planned, on the lossy path.

**Lead.** Plan a whole copy on the clean path. In a trial nothing missed.

**Tests,** expected to fail: `open/k7-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
