# S8. Losses are reported late on a last path that is too slow

Status: fixed in part

**How it shows.** The last radio is configured at 40 Mbit/s and swings between 33 and 11: 210 reports are late, by up to 40 ms. At a session's start it happens with an eighth to a half of the rate. Under `copies`, with 14 of 40 Mbit/s, 11,978 of 16,034 messages are reported late.

**Cause.** Marks wait behind our own data in the link's queue, which the sender learns of a round trip later. The first window applies only to a path that is alone (`connection/path/mod.rs`).

**Fix.** Under `copies` the congestion controller did not run at all. It now runs under every policy. In `found/S8-copies-fill-the-queue.toml` no report is late, and 79% of the messages are on time in place of 25%. The checker no longer excuses `copies` on a slow hop.

**Cost.** `copies` no longer keeps to the configured rate on a congested link. So it is a stronger baseline: the figures for it in `docs/performance.md`, K8 and K9 are from before, and `hawser sim --against-copies` may list more networks. That was not measured.

**Left.** Reports are still late until a new queue has drained, at a session's start and after a fall of the rate. The first window on every path was tried earlier. It mends three of six files but one of five seeds, and costs `busy-host` and `jitter-spells` 7 to 11% more misses.

**Tests,** expected to fail: `open/S8-*`.

Seed 1200003390 of the swarm is such a first queue, and still has 19 late reports. Its only path starts with a seventh of its rate, and the ends are told no rates. It has no bulk stream, so it is not S15, and it passes if the rates are told.
With only that fault it fails on five seeds of five, and on four of them at 2b92335. `open/S8-first-queue-with-no-rate.toml` is the one with the most late reports, 64.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## A second fix, which was not kept

It is the best lead. Each path's queue was predicted, from the newest reported packet and all that was sent after it. The model assumed a ninth of the configured rate, raised that with what arrived, and lowered it at once when a queue grew.
No data of any priority was sent while the queue would make a mark late. Until a link had been full, a path that messages need was trusted, if another could carry the marks.

| runs with a late report | without | with |
| --- | --- | --- |
| 60 slow radios behind a cut | 16, with 9,302 reports | 3, with 231 |
| 150 paths of 0.04 to 0.25 Mbit/s (S9) | 18 | 8 |
| 31 seeds of the swarm | 26 | 13, one of them new |

Four of the six open files of S8 and S9 passed. 300 port days missed 0.0006% against 0.0005%, and 600 runs of the swarm passed. `open/k8-*` missed 0.67% in place of 0.54%. The program that it was compared with had a trial fix of S7.

**Why it was not kept.** On each of two bases, tests failed with it, and there was no time to find their causes. Both tests of the newest base have passed without it, on bases close to that one.

- On the newest: `a_swarm_passes`, with the stricter checker of S12, and one seed of `a_fade_during_the_handshake_of_a_take…`, with 301 ms against 300.
- On an older one: two seeds of `after_two_seconds_of_rain…` never got their rate back, and `reported/narrow-path-at-a-nearly-full-thread.toml` missed 0.108%. Both passed after a rebase, and none of 60 more seeds of the rain stalled.

It does not mend a sudden fall: in `open/S8-last-radio-slows-down.toml`, what was already sent takes 200 ms to drain. To trust every path until it has been full is simpler, but mends only one of the four files. To trust none cost the networks of K9 up to five times their misses.

## The attack

A second engineer only read the change. The checker lost its excuse for `copies`, so it is stricter than before.
The figures for `copies` in `docs/performance.md` were not measured again. They are of 0789c85, or of d8b6d78 for the recorded radios, and the page now says that they are older than this fix. Those of K8 and K9 are of 2b92335.
