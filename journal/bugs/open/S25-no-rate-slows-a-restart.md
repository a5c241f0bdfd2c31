# S25. With no rate, a receiver that was dead for a second resumes slowly

Status: open

**How it showed.** The swarm found it, in seed 2770000069, the one failure of 1,000. The ends are told no rates, and the receiver is dead for 1.2 s. The only good path has a queue of 1.5 s.
Commands then stall for 573 ms, where 500 are allowed. Without the lossy third path they stall for 2 s. No safety promise is broken.

The file also fails on each of the seeds 1 to 8, with 550 to 820 ms, and on none of them at 2b92335. It passes with the true rates, and if the receiver is dead for only 0.3 s.

**Cause.** Not traced. The new receiver needs over 400 ms to open its trunk on the good path, whose hop has a round trip of 9 ms. So that hop probably holds a queue from the outage, as in [S15](S15-no-rate-beside-bulk.md).
At 2b92335 that path returns even later. So the difference may be in what the poor paths deliver meanwhile.

**Tried.** Nothing yet.

**Test,** expected to fail: `crates/hawser-sim/tests/open/S25-*`. All figures are from the simulator.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A receiver was dead for a second, and its only good path has a deep queue and no `rate` | Resuming takes up to 2 s | Set the true `rate` |
