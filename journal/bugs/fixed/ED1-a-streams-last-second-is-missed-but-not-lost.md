# ED1. A stream's last second is missed, but not lost

Status: fixed. It was the lab's fault

**How it showed.** In one of 42 runs of `250-cranes-edge` with rings, one stream missed 1,544 messages in its last second, with no loss and no late delivery.

**Cause.** The lab killed its endpoints 0.31 s after the last send. The clocks' check keeps a doubt for 0.8 s, or twice that in wide jitter, and all later messages stay unchecked meanwhile.
A ring whose service dies names its unchecked messages as late, as it must. The lab counted those as misses.

**Fix.** The lab waits until its rings' messages are checked, for 3 s at most. What the check itself names still counts.

**Evidence.** 30 pairs ran at the same time on crowded cores, each with 8 streams of 300 messages a second for 4 s. No test in CI plays it, since it needs a doubt at the right instant.

| | runs with names after the kill | the most in a run | names before it, in all |
| --- | --- | --- | --- |
| before | 9 | 414, which is 1.4 s of one stream | 95 |
| after | 0 | 0 | 127 |

A crane that missed 6.6% in [a run of 250](../../runs/where-the-time-goes.md) fits that, but the run kept nothing that could show it.
