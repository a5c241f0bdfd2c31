# S8. Losses are reported late on a last path that is too slow

Status: fixed in part

**How it shows.** The last radio is configured at 40 Mbit/s and swings between 33 and 11: 210 reports are late, by up to 40 ms. At a session's start it happens with an eighth to a half of the rate. Under `copies`, with 14 of 40 Mbit/s, 11,978 of 16,034 messages are reported late.

**Cause.** Marks wait behind our own data in the link's queue, which the sender learns of a round trip later. The first window applies only to a path that is alone (`connection/path/mod.rs`).

**Fix.** Under `copies` the congestion controller did not run at all. It now runs under every policy. In `found/S8-copies-fill-the-queue.toml` no report is late, and 79% of the messages are on time in place of 25%. The checker no longer excuses `copies` on a slow hop.

**Cost.** `copies` no longer keeps to the configured rate on a congested link. So it is a stronger baseline: the figures for it in `docs/performance.md`, K8 and K9 are from before, and `hawser sim --against-copies` may list more networks. That was not measured.

**Left.** Reports are still late until a new queue has drained, at a session's start and after a fall of the rate. The first window on every path was tried earlier. It mends three of six files but one of five seeds, and costs `busy-host` and `jitter-spells` 7 to 11% more misses. Nothing else was tried.

**Tests,** expected to fail: `open/S8-*`.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

A second engineer only read the change. The checker lost its excuse for `copies`, so it is stricter than before.
The figures for `copies` in `docs/performance.md` were not measured again. They are of 0789c85, or of d8b6d78 for the recorded radios, and the page now says that they are older than this fix. Those of K8 and K9 are of 2b92335.
