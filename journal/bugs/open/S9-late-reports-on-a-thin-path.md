# S9. Losses are reported late on a last path of under 0.25 Mbit/s

Status: fixed in part

**How it shows.** Fifteen seeds of the swarm report losses late. Their paths have 27 to 205 kbit/s.

**Cause.** Control and hop packets alone take 90 kbit/s on a failing path, and the least capacity is 600 (`connection/path/congestion.rs`).

**Fix.** [S8's model of the queue](S8-late-reports-on-a-slow-last-path.md) has no such floor, and holds the data back. Behind a queue on a thin link there are no extra marks and no initiations, and the usual marks take two thirds of the rate.
Under 300 kbit/s a report has two arrivals for each path. A packet that is far too late at the configured rate is not sent, also under `copies`.
Under 300 kbit/s that means 18 ms late. The twelve thin paths then have 22 late reports in place of 51, and 1% more misses. 300 random thin last paths miss the same as before. With no margin at all, 13 of them missed far more.

**Tests.** `found/S9-*`, and the model's unit tests. S8's file has the sweeps: 8 of 150 thin paths report late, in place of 18.

**Cost.** A thin path brings reports less often, and a new peer that only this path reaches is found later while it has a queue. The wire format is the same. Not every run gains: seed 770114740 has one late report, and had none.

**Left.** At 50 kbit/s one mark takes 20 ms on each hop, and a queue of 10 ms drops it if it meets one of the hop's own packets. Paths of 100 kbit/s with long round trips also still fail, for the first packets that are sent on them.
Expected to fail: `open/S9-*`.

**Tried.** No least window and no extra marks, alone, mended none of 16 seeds. A gap behind the hop's own packets doubled the failures on thin paths. A report in only every second packet gained little, and broke `reported/swarm/seed-30580155.toml`.

**Lead.** A shorter control packet for thin paths. That changes the wire format, and would save about 25 of 145 bytes, since 78 are headers.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The second reading

[K1's fix](K1-slow-stream-misses-in-bursts.md) changed `open/S9-thin-path-seed-91114544.toml` from one connection to twelve, after it had passed by chance. The new form has the same limits, and is stricter. But the original fails again with the fix above.
So it is back, unchanged, and the new form is beside it as `open/S9-twelve-thin-paths-seed-91114544.toml`. If the original passes by chance again, it moves to `found/`.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The only working path carries under 0.3 Mbit/s | Some losses are reported late. At 128 kbit/s a take or a restart needs up to 1.4 s | Give every path more |
