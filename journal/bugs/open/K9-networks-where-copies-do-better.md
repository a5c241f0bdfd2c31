# K9. On some networks copies do better

Status: open

**How it shows.** 44 of 2,000 random networks are worse than copies, 5 by five times or more. Two are K7. Networks 900810, 900965 and 901043 miss 0.15, 0.33 and 0.63%, and copies 0.03, 0.05 and 0.09%.

**Cause.** In the first two, no path has 1.2 times the stream's rate, and the controller holds one below a copy. The third has paths of about 1 Mbit/s, and is not diagnosed.

**Since S8,** `copies` slows down for a queue too, and missed 0.63, 0.25 and 0.36% in one trial. So the files' limits are those of a sender that ignores congestion. We last missed 0.14, 0.34 and 0.52%.

**Tried.** Longer tolerated queues, a capacity 10% over the measured rate, and no full drain. None brought a file near its limit.

**Lead.** [The latest entry](../../decisions/one-planner.md#against-copies) has one, and [an earlier one](../../decisions/worse-than-copies.md) what else was tried.

**Tests,** expected to fail: `open/k9-*`.

The first figures are of 2b92335. `open/` is in `crates/hawser-sim/tests/`.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| On about 3% of random networks | More is missed than with plain copies, at worst over five times as much | Compare the policies with `hawser sim` |
