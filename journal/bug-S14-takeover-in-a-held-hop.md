# S14. A receiver that takes over while its only hop is held can resume late

Status: open

**How it shows.** Seed 995005841 of the swarm, the one failure of 6,000 at f9645b3a. The only path has three relays, and its far hop is held for seconds. Meanwhile a receiver of a higher generation takes over.
Two relays restart just after the hop is released. Nothing is delivered for 982 ms, where 500 are allowed. No safety promise is broken.

**Cause.** Not diagnosed, and no fix was tried. **2b92335 passes this seed,** so one of the fixes since then may have brought it in. The same scenario passes on seeds 1 to 8 with both builds.

**Lead.** Bisect it. The fixes of [N5](bug-N5-ends-that-never-meet.md), S1, S2, S6 and X7 changed how ends meet in a pool.

**Test,** expected to fail: `crates/hawser-sim/tests/open/S14-takeover-in-a-held-hop-seed-995005841.toml`.
