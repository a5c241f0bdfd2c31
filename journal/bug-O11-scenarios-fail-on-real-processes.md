# O11. Seven scenario files fail on real processes only; a liar that waits until it is trusted

Status: open

**How it shows.** `everyday`, `three-streams` (99.86%), `rain-passes`, `bulk-is-cheap`, `relays-add-the-repairs`, `jitter-spells` and `slow-catch-up` each failed one run on real processes, with no breach. They have not been run there again.

A liar that behaves until it is trusted could cost the moment of a cut again and again. That was played on the port's paths: the fibre's relay dropped all data for 0.2 s in every 2, 4 or 12 s, under the default policy and `lean`.
At most 0.001% missed, and a cut cost 0.001 to 0.002%. No liar has been measured on four paths or on tight radios.

**Cause.** Not explained. The host stalled during those runs, which may explain the misses, but hardly the higher wire ratios of two files.

**Lead.** Run the seven files on a quiet machine, and trace the misses as `docs/lab.md` says.

No test shows either: the first needs real time on a quiet machine, and the second did not happen in virtual time.

The figures are of 2b92335.
