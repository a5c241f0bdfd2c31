# O11. Seven scenario files fail on real processes only; a liar that waits until it is trusted

Status: fixed in part

**How it shows.** `everyday`, `three-streams` (99.86%), `rain-passes`, `bulk-is-cheap`, `relays-add-the-repairs`, `jitter-spells` and `slow-catch-up` each failed one run on real processes, with no breach. They have not been run there again.

A liar that behaves until it is trusted could cost the moment of a cut again and again. That was played on the port's paths: the fibre's relay dropped all data for 0.2 s in every 2, 4 or 12 s, under the default policy and `lean`.
At most 0.001% missed, and a cut cost 0.001 to 0.002%. No liar has been measured on four paths or on tight radios.

**Cause.** Not explained. The host stalled during those runs, which may explain the misses, but hardly the higher wire ratios of two files.

**Lead.** Run the seven files on a quiet machine, and trace the misses as `docs/testing.md` says.

They have no expected failure: they fail only in real time, and on a busy machine any file can. `hawser lab FILE` plays each, such as `scenarios/crane/three-streams.toml`.

**The liar is fixed.** K2's sweep showed it on two paths. Dropping all data for 0.2 s in every 2.3 s cost 0.058% against the cut's 0.015%, since a failure was forgotten after 2 s.
Now a path that fails again within 10 s is doubted for 10 s (`connection/path/state.rs`), which costs the bandwidth of a cut for that long. Test: `a_path_that_fails_as_soon_as_it_is_trusted_is_doubted_for_longer`.
Pulses of partial loss, and of one stream's, have their own memories: see K2 and K3.

The figures are of 2b92335.

## The attack

A separate review ran the liar's case again, on four fresh seeds of 30 s. It cost 0.001%, and the cut 0.038%.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.
