# S3. A longer route is taken for a queue

Status: open

**How it shows.** A stream gets nothing for 540 to 720 ms on a path that has healed. With 3 ms of jitter, one urgent stream has 79% after the fault.

**Cause.** The step in delay keeps the state `Congested` (`connection/path/congestion.rs`), so the capacity stays at the fault's rate. Only 650 ms or more prove a longer route.

**Lead.** Take ten intervals with the same extra delay and no loss for a longer route. A trial mends three files, but not the one with jitter. A looser rule mends that too, but is fragile: TCP's share in `congestion/beside-tcp` fell to 19%, below its 25%.

**Tests,** expected to fail: `open/S3-*`. The file with jitter passes since the fix of [D1](bug-D1-deferred-connection-never-catches-up.md), which was not aimed at it. It is now in `found/`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
