# S8. Losses are reported late on a last path that is too slow

Status: open

**How it shows.** The last radio is configured at 40 Mbit/s and swings between 33 and 11: 210 reports are late, by up to 40 ms. At a session's start it happens with an eighth to a half of the rate. Under `copies`, with 14 of 40 Mbit/s, 11,978 of 16,034 messages are reported late.

**Cause.** Marks wait behind our own data in the link's queue, which the sender learns of a round trip later. The first window applies only to a path that is alone (`connection/path/mod.rs`).

**Lead.** Our own queue must drain, under every policy. The first window on every path was tried. It mends three of six files but one of five seeds, and costs `busy-host` and `jitter-spells` 7 to 11% more misses.

**Tests,** expected to fail: `open/S8-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
