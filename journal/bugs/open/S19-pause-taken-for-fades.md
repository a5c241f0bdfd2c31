# S19. After a receiver's pause, short bursts of loss are taken for long fades

Status: fixed in part

**How it showed.** In seed 1300024217 of the swarm, 31 messages missed after a pause of 4 s, against 6.5 without it. The excess took about 30 s to go.

**The cause.** A burst's duration is its packets times their spacing, and the spacing is the time between two reports over the packets that they count. Across the pause it came out many times too long.
Bursts of 5 ms seemed to last 15 ms, so the path got no dense repairs. 99ec7fc5 missed about 18 messages both with the pause and without it.

**The fix.** A report that comes over 500 ms later than the peer's interval is left out of the loss estimates, like an outage (`path/estimator.rs`).

**The test.** `found/S19-*` failed before, and is the first case. The run now misses 6 messages, where it missed 33.

**What is left.** The file still fails with 2 of 30 other seeds, by 31 misses against 8 in the one that was read. There the radio is congested when the pause begins, and `bursts_overflow` stays set for it afterwards.
That gives the other path only dense repairs. The lead is `hawser-schedule/src/lane/overflow.rs`, which remembers 4,000 symbols; no fix was tried. Expected to fail: `open/S19-*`.

**The cost.** Losses during such a silence, and for 100 ms after it, are not counted.

**S16 to S19 together,** before the last small changes: 1,000 random days at the port missed 0.0006%, against 0.0005% at 05bc39f0, each ± 0.0001. Of 2,000 fresh swarm runs one failed, 1730001322,
with late reports as in S8. Its shrunk file fails at 99ec7fc5 too.

**What failed.** Filler's memory of a shortage also lasts 30 s, but a change to it made no difference, and was dropped.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

## The attack

A separate review covered the fix and found no fault. No case of it was run.

**Tried since.** To forget the overflow once a path can send 1.3 or 2 times as much within its window changed nothing on 200 seeds of `open/S19-*`: 7 misses on average. `hawser sim` failed none of those seeds with or without it, so it was not kept.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A path with no `rate` is congested while the receiver pauses for seconds | About 25 more messages miss | Set the true `rate` |
