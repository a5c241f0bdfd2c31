# S9. Losses are reported late on a last path of under 0.25 Mbit/s

Status: open

**How it shows.** Fifteen seeds of the swarm report losses late. Their paths have 27 to 205 kbit/s.

**Cause.** Control and hop packets alone take 90 kbit/s on a failing path, and the least capacity is 600 (`connection/path/congestion.rs`).

**Lead.** Send fewer control packets there. One attempt failed: with no least window behind a long queue, and no extra marks there, none of 16 seeds was mended.
A second attempt was part of [S8's model of the queue](bug-S8-late-reports-on-a-slow-last-path.md), which was not kept. Behind a queue on a thin link it sent no extra marks and no initiations, spaced the usual marks, and shortened the reports.
Both open files passed with it. Paths of under about 0.12 Mbit/s still failed: at 50 kbit/s one mark takes 20 ms on each hop.

**Tests,** expected to fail: `open/S9-*`.

Seed 1200001446 of the swarm is this bug, and still has 13 late reports: a radio of 0.19 Mbit/s is alone for 0.4 s. Its shrunk form fails at 2b92335 too, and passes with 0.4 Mbit/s.
`open/S9-thin-radio-while-a-relay-is-dead.toml` is that form with 0.12 Mbit/s, which gives 26 or 27 late reports on five seeds.

The other figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
