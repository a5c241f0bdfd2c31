# S16. After a short outage, the repairs of an urgent stream stall the others

Status: open

**How it shows.** Seed 1300020897 of the swarm has one path, which is out for 0.23 s, and deadlines of 785 ms. Two streams of normal priority then stall for 0.7 s. The stream of high priority loses nothing.

**Cause.** An outage is left out of the loss rate only if it is longer than the deadline (`connection/path/estimator.rs`). This one makes the rate 54%, so the urgent stream sends two repairs for each source. That takes the whole link until the rate has decayed.

**Lead.** Leave out every outage of over 100 ms, and let the repairs for a gap (K6) fill it. No fix was tried.

**Tests,** expected to fail: `open/S16-*`, in `crates/hawser-sim/tests/`. The source file is under `crates/hawser-proto/src/`.
