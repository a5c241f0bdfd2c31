# The whole port at 0.3.0

## The question for many machines

One machine of 32 cores passes 320 full cranes, and is then full. So it cannot say whether 4,000 cranes and 8 million messages a second keep the 99.9% with shared pools,
through a cut of the fibre and its return, the loss of a loaded relay's machine, and the loss of a centre's machine to its spares. Nor does it have a real network, or clocks that drift.

The steps are: a dozen machines, to find how many cranes each can hold; then 1,000 cranes on the fewest machines; and 4,000 only if 1,000 pass.

## The answer: not on these machines

**1,008 cranes failed twice, so 4,000 were not tried. 200 passed.** The machines were virtual, with 8 cores, and their hosts were oversubscribed. With no transport running and only 500 Mbit/s of bundles, 16 of them had 1 to 35% of their time stolen.

These are all the runs, in order. The scenario is `kestrel-cut-and-return`, with rings, groups of two, and shared pools on machines of their own, so that each packet crosses the network twice.
From the fifth run on, they last 60 s and have every fault: all processes of one relay machine are killed at 28 s, during the cut, and at 45 s a quarter of the cranes lose their senders to spares.
**The spares run on the senders' own hosts,** since the lab's applications cannot move. So a centre's processes are lost, and not its machine. The second until the takeover is left out of the shares, as the scenario's rules say.

| build | cranes | machines | stolen, worst | missed, % | worst crane | without stalled seconds | stalled seconds | late reports | takeover, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c538f867 | 128 | 16 | 48% | 0.77 | 5.6 | 0.007 | 87% | 3,333 | |
| the same, with idle cores spinning | 128 | 16 | 8% | 0.35 | 1.0 | | 100% | 0 | |
| c538f867 | 150 | the best 10 | 21% | 0.11 | 2.4 | 0.013 | 86% | 0 | |
| the same, with relays on the cranes' hosts | 260 | those 10 | 31% | 6.8 | 45 | 0.009 | 61% | 34,507 | |
| about ee5f7479 | 1,008 | 72 | 67% | 29.6 | 99.9 | | 100% | 1,495,998 | see below |
| the same | 400 | the best 33 | 26% | 7.0 | 65 | 0.011 | 98% | 164,938 | 1,078 |
| 6fb38aa7 | 1,008 | 80 | 62% | 4.0 | 83 | **0.040** | 99% | 594,817 | 1,088 |
| the same | 400 | the best 36 | 35% | 0.19 | 2.7 | 0.010 | 81% | 0 | 1,040 |
| the same: **a pass** | 200 | the best 24 | 27% | 0.072 | 0.61 | 0.011 | 56% | 0 | 1,008 |

Machines were chosen before a run, by their stalls in an earlier one. None was left out afterwards. The killed relay machine leaves no record, and judges no crane. All these builds have the old check of the clocks.

- **The figure without stalled seconds is under its bar of 0.02%, but for 1,008 cranes.** It rests on so few seconds there that it says little.
- **These are worse than [0.2.0's runs](whole-port-to-0.2.md),** where 400 cranes missed 0.026% and 1,008 missed 0.42%. Those machines had less stolen, and the faults were lighter.
- In the run of 400 that missed 7%, one machine stalled for 25 to 239 ms in every second, and its cranes missed half.
- Spinning on idle cores was a guess that waking is what the hypervisor delays. Every machine then stalled in every second, so it was not used again.
- The wire ratio is 3.0 to 3.2 in the last three runs. 0.03 to 0.5% of the messages were named `late` needlessly in them, and 4% in the worst.

### The release against 0.2.0

A second question: on the same machines, with real networks and clocks, does the release miss more than a4f87b33? 200 cranes are enough for that.

Both played `kestrel-trunked` with UDP gateways, by turns and on the same three seeds, on 24 fresh machines with none left out. One of those lost 52 to 73% of its time, and all six runs failed. None had a breach.

| | a4f87b33 | 9c13c13e, with the new check of the clocks |
| --- | --- | --- |
| missed, % | 12.0, 9.6, 5.8 | 12.0, 10.9, 1.8 |
| without stalled seconds | 0.019, 0.018, 0.015 | 0.017, 0.019, 0.012 |
| µs a message | 59, 59, 59 | 53, 53, 52 |
| losses reported late | 212,599; 92,268; 13,655 | 167,345; 165,512; 187 |
| handed over late, and reported | 519; 776; 847 | 1,167; 1,517; 326 |

So the machines decide, and the builds do not differ beyond the noise. It also shows that the one pass of 200 cranes rested on choosing its machines.

### What a stall costs

From the last three runs: each stall of an end's host of over 20 ms, with none in the two seconds before or the one after. The cost is what the host's median crane missed in three seconds around it, in ms of its traffic.
A record has only the longest stall of each second, and other hosts stall too, so these are upper bounds.

| stalls | fibre up: count, median length, median cost | fibre cut | worst cost beyond the length |
| --- | --- | --- | --- |
| 20 to 30 ms | 21, 23, 0 | 11, 23, 27 | 184 |
| 30 to 50 ms | 10, 37, 26 | 5, 33, 79 | 244 |
| longer | 9, 71, 57 | 2, 60, 112 | 84 |

### Two verdicts of a breach, and their causes

**55,124 of `mixed_epochs` in the first run of 1,008.** The records keep no detail of them. But on the two hosts that counted them, four cranes got nothing from about 22 s until the kill, each had just two epochs, and the checker never saw them resume.
So their starved centre had lost them to its spare early, as it should, and the lab's application went on sending to the old one. The checker then took the spare's epoch for one that had outlived the kill.
Pausing a sender on one machine gives the same verdict, with those words. Two runs of 500 below have it too, and we infer the same cause.
To drop the kill for such a crane only gave another false verdict, since the checker knows nothing of the stall, so the lab is unchanged. [The outside check](promise-checks.md) held 30 such takeovers to the promises, with its own judge.

**Millions of `wrong_bytes` in the uneven port.** A full ring refuses a message, which then takes no number. The lab counted it as sent, so every later number was one off. Its applications now wait for room, and the wait counts as delay. `a_ring_that_fills_shifts_no_number` failed before that.

## One machine

Three runs each of ab9551ef, on the benchmark's machine of 32 cores, with rings. *Every fault* is `kestrel-trunked` for 20 s with pools of two: the cut at 4 s, a 5G relay killed from 8 to 12 s, and a quarter to a third of the senders lost to spares at 15 s.

| | missed, % | stolen, % |
| --- | --- | --- |
| 192 cranes, every fault | 0.22, 3.4, 0.16 | 1, 9, 0 |
| 400, every fault, `--no-trunk-proxy` | 25, 52, 21 | 1, 8, 0 |
| 500, every fault, `--no-proxies` | 58, 64, 40 | 3, 6, 0 |
| 250, the cut alone, `--pps-per-thread 43000` | 50, 1.3, **0.072** | 22, 0, 0 |
| 4,000, with one short message in 5 s, the cut alone, UDP gateways | 0.12, 0.51, 0.57 | 1, 0, 0 |
| `uneven-port` for 10 s, at 78fb3171 | 2.0, 3.0, 2.1 | 0, 1, 1 |
| the same from its third second on | 0.008, 0.017, 0.011 | |
| the same at half the rates, with the same threads, whole runs | **0.021, 0.005, 0.006** | 0 |

Only the bold runs are within the limit on misses. The uneven port's commands kept 99.96% or more. Its four busy cranes start at once on one thread, which is overloaded until [the first moves](../decisions/placement.md).
The misses of the 4,000 nearly idle cranes were not traced. Before the lab was mended, the uneven port showed 39 to 47%.

The development machine is a sixth faster, and was idle. These are all its runs of ec46915d, one each, with rings:

| | missed, % | µs a message | |
| --- | --- | --- | --- |
| `250-cranes-trunked`, for its whole 30 s | 0.013 | 25.7 | **passes** |
| 320 cranes, `--no-trunk-proxy` | 0.014 | 24.3 | **passes** |
| 400 cranes, the same | 1.03 | 22.6 | fails |
| `250-cranes-edge` | 0.037 | 24.3 | fails its 0.03% |
| 192 cranes, every fault | 0.17 | 26.8 | fails; over a third of that is the second of the relay's kill |
| 64 cranes with `--veth`, for 14 s | 0.088 | 32.1 | passes |

With 128 cranes of `250-cranes`, by turns, f9762e5 took 63.1, 56.5 and 58.5 µs a message and missed 10, 23 and 11%. ab9551ef took 52.3, 50.5 and 42.1, and missed 0.013, 0.52 and 0.007%.
