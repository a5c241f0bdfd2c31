# K1. A stream of under 600 messages a second misses 0.1 to 0.27%

Status: fixed

**How it showed.** With the fibre cut, 10, 100, 200, 400 and 1,000 messages a second missed 0.13, 0.20, 0.27, 0.10 and 0.025% at 2b92335. High priority still missed 0.12%. Real processes showed the same.

**Causes.**

1. The estimator left out every gap that spanned a deadline. On a slow stream every burst does, so a radio that lost 5% looked clean.
2. A burst that is counted in packets took a message and all its repairs, since fewer than 20 packets lay between them. That leaves 5% × 5% = 0.25%.
3. The plan gave a slow stream half a repair for each symbol, which needs many symbols in a window.

**Fix.** There is still one estimate, and a gap of up to 64 packets counts in it, unless it is the first on a clean path (`path/loss.rs`). When a cut has left only paths that may be lossy, each of them repeats every symbol of a stream of under 1,200 a second
at its last chance, if it has room (`schedule/after_cut.rs`). It also adds *filler*, until one and a half bursts fit in a window (`path/filler.rs`).
Filler is a Repair with no equation, so a relay, a pause and a priority treat it as the stream's own data. Both stop for a budget, congestion, an overloaded relay or a high load at either end, and when all paths are suspect.

**Tests.** `found/k1-*`, of which all but `k1-random-bursts` are the first cases; `filler_after_a_cut_takes_only_the_time_that_a_thread_has`; and those in the three source files.

**Measured** in the simulator with the fibre cut, as percent missed (wire ratio). The two columns have different seeds.

| messages a second × bytes | loss | before | after |
| --- | --- | --- | --- |
| 10 × 64 | bursts of 20 | 0.18 (82) | 0 (197) |
| 100 × 64 | bursts of 20 | 0.22 (11) | 0.004 (31) |
| 100 × 64 | random bursts | 0.13 (11) | 0.009 (42) |
| 400 × 200 | random bursts | 0.17 (4.2) | 0.009 (7.6) |
| 1,000 × 1,200 | random bursts | 0.067 (2.8) | 0.011 (4.1) |
| 400 × 200 | fades of 20 ms | 0.11 (4.3) | 0.037 (7.9) |

60 fresh random mixes of one to four streams had 132 slow streams. Those missed 0.003% on average, against 0.058%, and one was over 0.1%, against 27. The median mix sent 28% more bytes.
1,000 port days missed 0.0008% at a ratio of 3.06, against 0.0009% at 3.05. An earlier form passed 2,000 runs of the swarm from seed 613,000,000.

**Real processes,** one run of each case with that earlier form, in a debug build. It expected shorter bursts at first, and took 2 s to start under a moderate load. Stalls of the machine spoiled the timing of all five.

| case | slow streams missed | verdict |
| --- | --- | --- |
| `slow-alone` | 0.06 to 0.07%, three quarters of them in one stall of 42 ms | P7 spoiled for one stream |
| `cut-often` | 0.015 and 0.017% | held |
| `upload-at-cut` | 0.027 and 0.025% | held |
| `fades-10ms` | 0.019 and 0.022% | held |
| `random-bursts` | 0 and 0.028% | **P8 broken:** one status lost 19 in a row, which is 0.19% of its run |

**Cost.** Only after a cut: up to 2,000 packets a second (about 1 Mbit/s) on each path, and four copies of a slow stream in place of three. In fades the filler does not help, but the sender cannot tell them from bursts. The wire has a new form of Repair.

**Tried.**

- A second estimate, and control packets as filler, in the first trial. Those used up a relay's allowance for urgent records (D9).
- Filler whenever any path was suspect. A radio is so in each burst, and two tests of `overload` failed. So a slower path must have failed for 100 ms.
- Filler for video too. It gained nothing, and took `relays-add-the-repairs` over its limit of bytes.
- To count the first gap too. One short fault then made a clean path look lossy, and `found/S11-path-order-*` failed. The figures above are from before that exception.
- Repeats in place of dense repairs where bursts are short. `found/repairs-overtake-a-short-source` then missed 0.2%.

Source files are under `crates/hawser-proto/src/connection/`. `found/` is in `crates/hawser-sim/tests/`.
