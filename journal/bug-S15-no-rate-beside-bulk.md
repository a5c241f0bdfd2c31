# S15. With no `rate`, a bulk stream hurts the commands, and losses are reported late

Status: open

**How it shows.** The swarm began to draw runs in which the ends are told no rates ([S12](bug-S12-faults-of-the-swarms-checker.md)). 13 of 2,600 runs then failed. Ten of them were looked at, and each had no rates and a bulk stream.
Commands of high priority have 79 to 99% on time, and 99.97 to 100% alone. In one run, on a link of 13 Mbit/s with a queue of 1.2 s, losses are reported late and the main stream stalls for 572 ms. The two files have no fault.

**Cause.** Not diagnosed, and no fix was tried. It belongs with S7 and S8: the rate is only measured, and the bulk stream fills whatever is measured.

**Tests,** expected to fail: `open/S15-*`, in `crates/hawser-sim/tests/`. With the fix, let `swarm/tight.rs` draw such runs again.

## The second reading

The new draws first included this combination. Seeds 363, 474 and 596 of `a_swarm_passes` then failed, and **it was taken out of the draws after that.** So the swarm passes without showing that S15 is gone, and its counts of failures leave S15 out.
No older test lost anything: the swarm never drew it before. Seed 596 is an expected failure, and 363 and 474 are played only with their rates.
The README, `docs/scenarios.md` and `swarm/tight.rs` all name the bug. Three of the 13 failures were not looked at.
