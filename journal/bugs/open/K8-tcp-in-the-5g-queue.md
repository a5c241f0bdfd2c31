# K8. With TCP in the 5G queue, copies do better

Status: open

**How it shows.** With a queue of 30 ms we miss 0.60%, and copies 0.33%. With 10 or 20 ms we miss under 0.09%. With 50 ms or more, both miss over 1.4%.

**Cause.** `connection/path/congestion.rs` takes TCP's queue for its own, and holds 5G to 0.74 of a copy. So a quarter of the messages have one path.

**Tried, and not kept.** A lossy path with room to spare tolerated a queue of 70% of the slack, unless it grew as quickly as its own would. The file then missed 0.35 to 0.41%, as other changes came and went, against its limit of 0.4%.
So it would have passed by luck, and TCP can get less. Without the test for growth it missed 0.26%, but `congestion/overstated` failed. To tolerate a queue only after a drain has failed gained nothing.

**Since S8,** `copies` slows down for a queue too, and misses 1.1% against our 0.5%. So the file's limit is that of a sender that ignores congestion.

**Lead.** A floor of one copy while only one other path is left. That would cost TCP its share, and has not been tried.

**Tests,** expected to fail: `open/k8-*`.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| After a cut, a TCP download fills a radio's queue of 30 ms | 0.5% miss, where a sender that ignored the queue would miss 0.3% | Keep other traffic out of that queue |
