# S10. An urgent stream has 99.1 to 99.9% beside others

Status: open

**How it shows.** The stream has 99.9% alone. Four seeds have a `target_miss`, two an upload and a queue of 3 ms, and three a deadline of 10 to 15 ms with fades of 10 ms.

**Cause.** Not traced. The seeds were only sorted by their shrunk files.

**Lead.** None. Do not take the rule that [the swarm's entry](swarm.md) left out, repeats under a `target_miss`. It mends two seeds, and stalls another stream for 1.4 s in 404199095 and 0.8 s in 405129270.

`found/S10-target-miss-*` passes since the fixes of K4 to K6. Its stream has a deadline of 923 ms, so its gaps are now repaired.

**Tests,** expected to fail: `open/S10-short-deadline-*`. `open/S10-short-queue-seed-770107294.toml` has passed since the fix of [N11](bug-N11-hidden-pause.md), so it is not in
`known-failures.txt`. That is chance: nothing was done about a short queue.

The figures are of 2b92335. `open/` is in `crates/hawser-sim/tests/`.
