# The new data plane against a4f87b33

**No bar of processor time is met.** At 250 cranes a message takes 0.85 of a4f87b33's time with rings, and 0.89 with UDP gateways. The bars are 0.50 and 0.62.

## Before the release

ee5f7479 by turns with a4f87b33, three runs of 10 to 20 s each, on the benchmark's machine. Up to 13% of its time was stolen in the first round, 8% in the second and 1% in the third. No run had a breach.

| µs a message | a4f87b33 | now | ratio of medians | bar | missed, %: a4f87b33; now |
| --- | --- | --- | --- | --- | --- |
| `250-cranes-trunked`, rings | 32.2, 37.1, 37.0 | 30.5, 31.5, 31.3 | 0.85 | 0.50 | 24, 5.7, 4.8; 3.6, 8.7, 0.33 |
| its sender alone | 12.5, 14.1, 13.6 | 10.4, 11.0, 10.4 | 0.76 | 0.45 | |
| with UDP gateways | | 32.8, 32.7, 33.7 | 0.89 | 0.62 | 11, 9.0, 0.84 |
| `250-cranes-video-up`, rings | 32.1, 35.1, 35.0 | 29.2, 29.9, 29.7 | 0.85 | 0.50 | 24, 8.1, 7.6; 0.12, 0.32, 0.012 |
| its receiver alone | 10.2, 11.1, 11.1 | 8.4, 8.7, 8.6 | 0.77 | 0.35 | |
| `250-cranes --streams 128` | 59.1, 64.9, 64.9 | 54.5, 52.9, 52.8 | 0.82 | 0.62 | 0.26, 0.014, 0.025; 0.012, 0.014, 0.011 |
| `--pps 100 --bytes 64` | 241, 229, 210 | 184, 172, 171 | 0.75 | 0.4 | 0.042, 0.025, 0.042; 0.006, 0.007, 0.010 |
| `250-cranes-edge`, rings | 34.0, 38.0, 38.2 | 31.1, 29.9, 30.6 | 0.81 | 0.58 | 21, 6.7, 5.2; 1.8, 0.22, 0.093 |

The applications take 4.0 µs with rings and 5.8 with UDP. The median delay of short messages rose by 1.5 ms.
A last profile by source line, at 64 cranes, had no line over 0.33 µs, and none outside the codec and the cipher over 0.16. So no local change was tried.

ec46915d has the release's data plane. Three more runs by turns, with 1 to 6% stolen:

| | a4f87b33 | ec46915d | ratio |
| --- | --- | --- | --- |
| `250-cranes-trunked` for 20 s, rings: µs | 36.5, 36.5, 37.4 | 30.7, 31.3, 31.0 | 0.85 |
| the same: missed, % | 6.7, 7.2, 3.3 | 0.36, 0.095, 0.70 | |
| `bench relay --window 64`: cores | 3.2, 2.5, 2.5 | 1.8, 1.9, 2.0 | 0.73 |
| `--window 256` | 5.7, 4.8, 4.4 | 4.1, 4.4, 4.2 | 0.87 |
| `--streams 4000` | 6.0, 5.2, 5.3 | 4.8, 4.7, 4.5 | 0.89 |

## The first measurements

Each row is three runs of each build, by turns, with fresh seeds, on a 32-core EPYC virtual machine that ran nothing else. Times are medians in µs for each message: sender, relays, receiver.
a4f87b33 always has UDP gateways. No run had a breach.

| `hawser lab` | commit | a4f87b33 | now | ratio | bar | missed, %: a4f87b33; now |
| --- | --- | --- | --- | --- | --- | --- |
| `250-cranes-trunked`, rings | 6978f0dd | 14.6, 9.5, 13.5 = 37.4 | 10.7, 9.4, 11.0 = 31.0 | 0.83 | 0.50 | 6.8, 2.6, 1.4; 0.52, 0.78, 0.65 |
| the same, UDP gateways | 6978f0dd | the same | 12.0, 9.2, 12.2 = 33.5 | 0.90 | 0.62 | the same; 3.1, 1.5, **7.1** |
| the same, `--pps 100 --bytes 64` | 6978f0dd | 68, 77, 65 = 208 | 53, 47, 57 = 156 | 0.75 | 0.4 | 0.062, 0.036, 0.027; 0.007, 0.009, 0.010 |
| the same, 128 cranes, rings | dd0ef602 | 14.2, 10.3, 14.5 = 39.1 | 10.1, 9.5, 11.0 = 30.7 | 0.79 | | 7.7, 4.5, 2.5; 0.13, 0.014, 0.46 |
| `250-cranes-video-up`, rings | dd0ef602 | 14.5, 8.1, 11.1 = 33.7 | 15.1, 8.6, 9.1 = 32.8 | 0.97 | 0.50 | 29, 23, 21; 7.4, 0.68, 3.9 |
| `250-cranes --streams 128` | dd0ef602 | 23.3, 23.4, 20.0 = 66.6 | 21.6, 19.8, 18.7 = 60.0 | 0.90 | 0.62 | 0.54, 0.24, 0.058; 0.034, 0.018, 0.037 |
| `250-cranes-edge`, rings | dd0ef602 | 13.6, 9.0, 13.1 = 35.8 | 11.2, 10.9, 11.8 = 34.2 | 0.96 | 0.58 | 31, 18, 27; 18, 9.3, 18 |
| `edge/fades --streams 32` | 6978f0dd | 20.9, 22.8, 18.3 = 62.2 | 14.6, 13.2, 14.7 = 42.6 | 0.68 | | 0.092, 0.068, 0.065; 0.039, 0.026, 0.024 |

The runs of 6978f0dd last 14 or 16 s. Those of dd0ef602 last 8 s, with the cut after 4 s (`edge`: 2 s), on a host that stalled more.

- **250 cranes pass with neither build,** so 400 and 500 were not tried. With `--no-proxies`, 250 passed one run of three, and missed 0.27, 0.024 and 0.71%.
- A build that is overloaded sheds work. So the ratios of `video-up` and `edge` understate the gain.
- In `fades`, the wire ratio fell from 3.1 to 2.4, and `air_ratio` is 1.49. Its bar of 0.02% missed is not met.
- The applications take 3.8 µs a message with rings, and 5.7 with UDP. The proxies take 14 to 16.
- The median delay of short messages rose by 1.2 ms, with turns of at most 1.5 ms. The relays' turns went back to 2 ms afterwards, for `rush.rs`, and that was not timed. An earlier build with such turns in all roles added 2.2 ms.
- Memory at 250 cranes rose by 2 to 7% over all roles, and by a fifth with short messages.
- 0.10 to 0.21% of the messages were named `late` needlessly at 250 cranes (N20).
- Until 8d0a5308, the lab's NAT cost a crane that changed its thread many messages. That is in the rows of dd0ef602. It made short messages miss 0.32 to 0.55%.

## With fewer runs and the one line

105ddad1 by turns with a4f87b33, on the idle development machine of 32 cores, for 8 s with the cut after 4 s. That machine was faster than the benchmark's, and a4f87b33 passed on it too.

| `250-cranes-trunked` | µs in all | ratio | missed, % | median delay, ms |
| --- | --- | --- | --- | --- |
| a4f87b33 | 31.2, 31.3, 30.6 | | 0.012, 0.024, 0.016 | 29.2 |
| rings | 24.7, 26.0, 25.2 | 0.81 | 0.010, 0.010, 0.016 | 28.5 |
| UDP gateways | 26.6, 27.6, 28.4 | 0.88 | 0.015, **0.247**, 0.040 | 28.9 |
| rings, 320 cranes, `--no-trunk-proxy` | 25.2, 24.7, 25.1 | | 0.023, 0.013, 0.021 | 28.4 |
| the same with 400; 500 with `--no-proxies` | | | **1.9**; **2.2** | |
| `250-cranes-edge`, rings | 26.0 | | 0.020 | 28.0 |

On the benchmark's machine, with 2 to 30% stolen, the same commit took 31.6, 29.4 and 29.7 µs and missed 0.71, 4.3 and 12%. a4f87b33 took 37.0, 33.2 and 23.7, and missed 6.3, 21 and 62%.
In `video-up` they missed 0.06, 15 and 2.1%, against 6.6, 12 and 18%.

In three earlier series of 5a981f5b, ad160b28 and 916a167c, the benchmark's host stole up to 56% of the time, and both builds missed up to 99%.
In the first of them a fault in the script also lost a4f87b33's figures. No run had a breach. These are all their runs with under 5% stolen, of 6 or 8 s:

| | µs: sender, relays, receiver | missed, % |
| --- | --- | --- |
| `250-cranes-trunked`, rings | 10.5, 9.0, 10.0 = 29.5; 10.5, 9.1, 10.5 = 30.1 | 17; 13 |
| the same, UDP gateways | 11.4, 8.7, 12.0 = 32.2 | 7.2 |
| the same with a4f87b33 | 13.2, 8.6, 12.2 = 34.0 | 19 |
| `--pps 100 --bytes 64` | 193; 184; 189; 233 | 0.082; 0.023; 0.009; 0.16 |
| `250-cranes-video-up`, rings | 29.7; 28.4 | 9.4; 6.8 |
| `250-cranes-edge`, rings | 29.9; 30.1 | 1.9; 8.8 |
| `250-cranes --streams 128` | 54.1; 56.7 | 0.039; 0.15 |

All but the short messages had stalls of 14 to 84 ms, so these cannot show whether the line misses more or less at 250 cranes. [Fewer runs](../decisions/fewer-runs.md) gained under 1% there, and [pinning](../decisions/pinning.md) was not kept.

## Why so little

**A wrong guess, again:** we judged each change with 64 cranes on ten cores, where the total fell to about 0.7. On the quiet machine even 128 cranes gain less, and the relays next to nothing.
The counts fell much further than the times: clock readings from 30 to 4.6, system calls from 1.22 to 0.38, and runs sent from 1.00 to 0.68. So instructions and calls are not the limit there. [A profile at full size](../decisions/pinning.md) shows mostly misses of the cache.

**The review's design is only partly built.** The sender has lanes and the receiver has runs, but a record still passes through `Connection`, `Session` and `Path`. There is no flat array for each thread, and timers do not wait for a frame.
The budgets of [the sender](../decisions/lanes.md), [the receiver](../decisions/runs-at-the-receiver.md) and [the relay](../decisions/relay-speed.md) say where each microsecond goes at 64 cranes. The roofline is 7.4 µs.

Moves between threads start at half of a core, and the lab's threads are busier than that. They split trunks, and their cost in these rows was not separated.
