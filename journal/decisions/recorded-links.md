# Recorded and shared links

**The problem.** Version 0.1.0 was tuned on private links with known rates and short queues. A review replayed real
radios through a throwaway patch of the simulator, and the default policy missed up to 94% where plain copies missed
0.25%. To work on that, we need those links in the one model that `hawser sim` and `hawser lab` share.

## Where the bottleneck lives

| option | result |
| --- | --- |
| The driver owns it, and steps all streams once a millisecond (the review's patch) | It works in the simulator only. The proxies would need a second copy of the logic. |
| The links own it, through a shared handle (chosen) | A driver only passes one more argument to `Link::new`. |

A proxy reads each socket up to 8 ms late, and uses the kernel's timestamps. So the datagrams of different sharers reach
the bottleneck out of order. The model therefore serves each millisecond one hop delay later, just before its first
datagram is due. By then the proxy has read every sharer's socket, on whichever thread.

Runs without a `radio` did not change: `promises/fibre-cut` and `faults/hostile` give the same figures as 0.1.0.

## The model against the review

Missed, in %, with the sender of 0.1.0: `hawser sim FILE`, with and without `--policy copies`. The files of `recorded/`
are not in this repository, because of the recordings' licences; [`docs/testing.md`](../../docs/testing.md) names the sources.

| file | copies: review | here | default: review | here |
| --- | --- | --- | --- | --- |
| `congestion/overstated` | 0.24 | 0.24 | 78 | 78 |
| `congestion/halved` | 4.8 | 4.8 | 94 | 94 |
| `congestion/shared-cell` | 0.25 | 0.25 | 1.8 | 1.7 |
| `congestion/shared-radios` | 0.25 | 0.25 | 94 | 94 |
| `congestion/tight-radios` | 4.6 | 4.6 | 95 | 94 |
| `congestion/beside-tcp` | 0.26 | 0.27 | 0.37 | 0.43 |
| the same, TCP's share in % | 32 | 33 | 2.4 | 3.5 |
| `congestion/overload` | 95 | 100 | 95 | 99.9 |
| `recorded/alone-campus` | 8.1 | 8.1 | 22 | 22 |
| `recorded/alone-tmobile` | 23 | 23 | 36 | 36 |
| `recorded/cut-5g-n78` | 0.018 | 0.018 | 0.032 | 0.032 |
| `recorded/cut-5g-n8` | 0.070 | 0.070 | 0.11 | 0.11 |
| `recorded/cut-hspa-campus` | 0.39 | 0.39 | 0.49 | 0.49 |
| `recorded/cut-lte-tmobile-up` | 1.2 | 1.2 | 0.94 | 0.94 |
| `recorded/cut-lte-verizon-down` | 1.2 | 1.2 | 1.0 | 1.0 |
| `recorded/cut-starlink` | 0.071 | 0.071 | 0.10 | 0.10 |
| `recorded/pair-campus-starlink` | 0.40 | 0.40 | 2.7 | 2.7 |
| `recorded/pair-tmobile-campus` | 6.1 | 6.1 | 16 | 16 |
| `recorded/pair-tmobile-starlink` | 1.2 | 1.2 | 9.2 | 9.2 |

`overload` differs because it now counts from `from_s`. The review counted the 2 s of 40 before the cut too.
Both models follow one specification, and ours was written after reading the patch. So their agreement shows that the
code is right, and not that a real radio behaves like this. The TCP flows have not been compared with a real TCP stack.

## The lab against the simulator

Missed, in %. `recorded/` ran with `--streams 3 --seconds 20`, and `congestion/` with its twelve streams and
`--seconds 15`. One run each, on a busy machine: the emulator was 0.3 to 2.9 ms late (p99), and dropped nothing.

| file | copies: sim | lab | default: sim | lab |
| --- | --- | --- | --- | --- |
| `recorded/alone-campus` | 15.0 | 14.6 | 33.8 | 34.8 |
| `recorded/cut-lte-tmobile-up` | 2.28 | 2.23 | 1.91 | 1.79 |
| `recorded/cut-5g-n8` | 0.148 | 0.147 | 0.141 | 0.141 |
| `recorded/pair-tmobile-starlink` | 3.60 | 3.34 | 23.0 | 23.4 |
| `congestion/shared-cell` | 0.190 | 0.181 | 1.07 | 1.27 |
| `congestion/tight-radios` | 4.43 | 4.43 | 85.8 | 85.8 |
| `congestion/beside-tcp` | 0.208 | 0.202 | 0.40 | 0.63 |
| the same, TCP's share in % | 33.0 | 32.9 | 6.9 | 8.8 |

The largest difference, in `beside-tcp`, is from the run in which the emulator was latest.

## What the checker excuses

A loss must be reported within 100 ms of its deadline while a path works. A recorded stall is not the transport's fault,
so a radio does not count as working within 500 ms of one. A queue that the stream filled is still no excuse. The sender of
0.1.0 fails this check on `alone-tmobile`, on the three `pair-` files and on `overload`.

## Never worse than copies

`hawser sim --against-copies N` has to tell a real difference from luck. Misses come in bursts of tens of messages, so a
test that counts messages as independent would call one unlucky fade significant. The command compares the two policies
in slots of 100 ms, and decides on four fresh seeds, not on the run that raised the suspicion. A single short event for
each run can still go unnoticed: the test needs at least ten slots in which the default is worse.

The sender of 0.1.0 is worse on 492 of the first 2,000 networks, and by a factor of five or more on 257. On the worst it
misses 99% where copies miss nothing. The command took 26 minutes of CPU time.
