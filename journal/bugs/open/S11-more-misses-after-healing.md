# S11. A few more misses in the second after healing

Status: fixed in part

**How it shows.** Six of 136,000 swarm runs miss 8 to 18 messages more than without their faults.

**Cause.** In seed 770082103 the fault lowered the repair limit. An upload's sources are not held to that limit and used it all up, so a light stream of higher priority got no repairs.
In 770000568 a lossy path overtook a clean one during the fault, and the hysteresis kept it first. A `budget` left only that copy.

**Fix.** A light stream that is served before every heavy one sends its repairs whenever there is room for copies (`stream/send.rs`). Its allocation still keeps to the limit.
A lossy path stays ahead of a clean one only by the margin that it needs to overtake (`session.rs`).

**Tests.** `found/S11-*`.

**The first case** (`run S11-`) passes in both files, and so does seed 770122990.

**The other seeds.** 770030929, 770052943 and 770115621 pass at 05bc39f0, which was not traced.
In 200010750 and 91364346 a `budget` leaves only one copy. It took the quickest path, which lost 2 to 5%, although one that was 2 ms slower lost far less. Only the order of the paths had kept the run without faults from doing the same.
Such a stream now takes the path that loses least, if that has room and half of the time (`schedule/allocate.rs`). Both seeds pass. Tests: `found/S11-only-copy-*`, and one in that source file.
Of 455 fresh scenarios of the swarm with a budget, 6 missed clearly less and 2 clearly more, with the same bytes. Such a stream's delay can be that of a slower path.

**What is left.** In 50078378 the only clean path is direct, and has a round trip of 2 s. After the receiver's restart its trunk needs one round trip for the cookie and one to open. It is active again after 4.8 s,
and the run judges from 2.8 s on. Only a handshake without the cookie could be that quick, and the cookie is what keeps a forged address from costing the listener state. Expected to fail: `open/S11-long-path-after-a-restart-*`.

**Cost.** None was measured. A lossy path that is 3 ms quicker than a clean one has no hysteresis, so the two may change places often.

## The attack

A separate review only covered the fix for the repair limit, and found nothing. The moved files are unchanged. The seeds that are left were not traced.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.

A separate review attacked the choice of the only copy with 30 runs: budgets of 1.05 to 1.15, three lossy paths and a cut. They missed 1.08%, against 1.07% at 05bc39f0. Nothing was changed.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| After a restart, one path's round trip takes seconds and the others are lossy | A few more messages miss until it returns | Nothing |
