# S11. A few more misses in the second after healing

Status: fixed in part

**How it shows.** Six of 136,000 swarm runs miss 8 to 18 messages more than without their faults.

**Cause.** In seed 770082103 the fault lowered the repair limit. An upload's sources are not held to that limit and used it all up, so a light stream of higher priority got no repairs.
In 770000568 a lossy path overtook a clean one during the fault, and the hysteresis kept it first. A `budget` left only that copy.

**Fix.** A light stream that is served before every heavy one sends its repairs whenever there is room for copies (`stream/send.rs`). Its allocation still keeps to the limit.
A lossy path stays ahead of a clean one only by the margin that it needs to overtake (`session.rs`).

**Tests.** `found/S11-*`.

**The first case** (`run S11-`) passes in both files, and so does seed 770122990.

**What is left.** 91364346, 200010750, 770030929, 770052943, 770115621 and 50078378 still miss 10 to 18 messages more. They are not traced, and no fix was tried. Three have a `budget`.
In 50078378 the only clean path has a round trip of 2 s, and may just be slow to return after a restart. Expected to fail: `open/S11-long-path-after-a-restart-*`.

**Cost.** None was measured. A lossy path that is 3 ms quicker than a clean one has no hysteresis, so the two may change places often.

## The attack

A second engineer only read the fix for the repair limit, and found nothing. The moved files are unchanged. The seeds that are left were not traced.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.
