# S3. A longer route is taken for a queue

Status: fixed in part

**How it shows.** A stream gets nothing for 540 to 720 ms on a path that has healed. With 3 ms of jitter, one urgent stream has 79% after the fault.

**Cause.** The step in delay keeps the state `Congested` (`connection/path/congestion.rs`), so the capacity stays at the fault's rate. Only 650 ms or more prove a longer route.

**Fix.** Ten congested intervals with the same extra delay and no loss are a longer route. `found/S3-*` are the first cases, and pass.

**Left.** With 3 ms of jitter no such proof comes. A looser rule mends that too, but is fragile: TCP's share in `congestion/beside-tcp` fell to 19%, below its 25%.

`found/longer-route-with-jitter-seed-405040669.toml` passes since the fix of [D1](bug-D1-deferred-connection-never-catches-up.md), but only by chance. It fails with each of the seeds 1 to 6, and with a few more packets in its handshake.

**Test,** expected to fail: `open/S3-longer-route-with-jitter.toml`, which is that file with seed 1.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.
