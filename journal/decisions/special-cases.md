# What each of the sender's special cases is worth

A review of 0.1.0 counted over 25 special cases in the sender. After the rewrite in five stages, we switched off each remaining one alone,
in the allocation, the queues, the interleaver and the choice of first path. The rule: remove a case only if it is worth nothing beyond
noise everywhere, and the tests and the swarm are no worse without it. **Two met that rule.** Most of the others show a gain, each in a
narrow set of conditions.

## Method

One release build, made during the rewrite, had a temporary switch for each case. Each figure is from `hawser sim FILE --json --seed N`,
with N from 9,300 up. Most runs have 2 streams for 20 s; `no-feedback`, `after-silence` and the recordings run for their whole time.
*With* and *without* are missed deadlines, in percent. Both use the same seeds, so *change* is the mean of the paired differences, with its
standard error. The wire ratio is given with the case, then without. We made about 170 comparisons, so a change of two standard errors proves little.

The workloads in italics are not files in `scenarios/`. They use the port's paths, whose radios lose 5% in fades of 10 ms unless noted.

| workload | what it is |
| --- | --- |
| *large frames*, *two cameras* | A console's traffic from one camera at 30 frames a second, or from two. Fades of 5 ms; the fibre is cut. |
| *overload* | One stream of 8,000 full packets a second, on the two radios. |
| *small messages* | A console's traffic in messages of 200 bytes, on the two radios, with `budget = 2.6`. |
| *status* | 16 urgent streams of 100 messages of 96 bytes a second, on the two radios. |
| *lone messages* | 32 streams of 2 messages a second, on 5G alone, which loses 5% in bursts of 20 packets. |
| *thin first path* | The two radios, with 24 Mbit/s on 5G and 60 on microwave. |
| *bursty fibre* | `lean`, and a fibre that loses 0.04% in bursts of 10 packets. |
| *wide fibre* | `flapping-fibre` with a fibre of 100 Mbit/s. |
| *fading fibre* | No cut, but the quickest path fades too. |
| *LTE* | The fibre is cut, and 5G follows a recording of an LTE downlink ([recorded-links](recorded-links.md)). |

## Removed

| case | what it does | where it shows | seeds | with | without | change | wire ratio | fate |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A small symbol's own first path | Sent its source on the soonest path, and not the planned one | *large frames* | 6 | 0.166 | 0.167 | +0.000 ± 0.000 | 2.75 → 2.75 | removed |
| `MIN_RATIO_FOR_SMALL` | Copied small symbols only on paths with a ratio of 0.25 or more | `fibre-cut`, budget 1.3 | 24 | 3.92 | 3.79 | -0.13 ± 0.03 | 1.32 → 1.33 | removed |

We then switched both off together, in 17 workloads on 8 seeds. Ten gave the same wire ratio on every seed, and none was worse beyond noise.
The tests pass without them, and so do 3,000 runs of the swarm.

## Kept, because they save messages

| case | what it does | where it shows | seeds | with | without | change | wire ratio | fate |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Late sparse repairs | Repairs of up to three symbols, far apart in time | `long-fades` | 8 | 0.0448 | 0.0972 | +0.0524 ± 0.0133 | 2.88 → 2.84 | kept |
| Staggered copies | Codes each copy with one old symbol | `fibre-cut` | 48 | 0.0046 | 0.0090 | +0.0045 ± 0.0009 | 2.86 → 2.82 | kept |
| Profile row from 6.5 | A third of the repairs are dense | `fibre-cut` | 48 | 0.0046 | 0.0094 | +0.0049 ± 0.0010 | 2.86 → 2.84 | kept |
| Profile row from 4.5 | Staggers at any repair ratio | `short-fades` | 48 | 0.0183 | 0.0225 | +0.0042 ± 0.0011 | 2.84 → 2.82 | kept |
| Burst overflow | Only dense repairs when a frame overflows a path | *large frames* | 8 | 0.158 | 0.660 | +0.502 ± 0.024 | 2.75 → 2.67 | kept |
| `FORCED_DENSE_REPAIRS` | Adds 0.35 repairs in that case | *large frames* | 8 | 0.158 | 0.258 | +0.099 ± 0.035 | 2.75 → 2.51 | kept |
| Bringing a frame forward | Starts its repairs early enough for the last one | *two cameras* | 48 | 0.0531 | 0.0594 | +0.0063 ± 0.0019 | 2.84 → 2.82 | kept |
| Sources leave a full queue | They take the soonest path | *overload* | 12 | 20.26 | 20.49 | +0.23 ± 0.03 | 0.91 → 0.91 | kept |
| Resending the live window | A path that takes over starts with it | `flapping-fibre`, `lean` | 6 | 0.0138 | 0.3880 | +0.3743 ± 0.0078 | 2.10 → 2.09 | kept |
| Fast reports | Detect a cut of a path that nothing covers | `flapping-fibre`, `lean` | 8 | 0.0103 | 0.1771 | +0.1668 ± 0.0077 | 2.11 → 2.11 | kept |
| `MAX_UNCOVERED_BURST` | Three losses in one report make such a path suspect | *bursty fibre* | 24 | 0.0029 | 0.0104 | +0.0075 ± 0.0019 | 1.43 → 1.43 | kept |
| No path is active | Prepares for a cut of any one | `no-feedback` | 8 | 0.0021 | 0.2816 | +0.2795 ± 0.0100 | 3.13 → 2.79 | kept |
| Doubt after silence | Trusts no path until it is reported again | `after-silence` | 32 | 0.0080 | 0.0113 | +0.0033 ± 0.0012 | 46.54 → 42.94 | kept |
| Tail timer | Extra control packets after the last message | *lone messages* | 24 | 2.56 | 3.15 | +0.59 ± 0.10 | 9.46 → 7.13 | kept |
| Excess to the relay | It adds what the first hop has no room for | `thin-backhaul` | 8 | 0.0023 | 0.0216 | +0.0192 ± 0.0054 | 2.80 → 2.39 | kept |
| Excess to other paths | They take what a full path cannot | *thin first path* | 12 | 0.0622 | 0.0917 | +0.0296 ± 0.0056 | 2.91 → 2.61 | kept |
| All four rules for a path that stalls | See the next four rows | *LTE* | 6 | 0.730 | 0.967 | +0.237 ± 0.028 | 2.80 → 2.60 | kept |
| Stalling: few repairs | It gets repairs only for what it loses | *LTE* | 6 | 0.730 | 0.862 | +0.132 ± 0.019 | 2.80 → 3.07 | kept |
| Stalling: a whole copy | It gets every symbol, and sends what it can | *LTE* | 6 | 0.730 | 0.784 | +0.054 ± 0.005 | 2.80 → 2.81 | kept |
| Stalling: no staggering | Other paths do not depend on its symbols | *LTE* | 6 | 0.730 | 0.757 | +0.027 ± 0.009 | 2.80 → 2.81 | kept |
| Stalling: last for repairs | Repairs are planned for a steady path first | *LTE* | 6 | 0.730 | 0.756 | +0.026 ± 0.006 | 2.80 → 2.57 | kept |
| Urgent streams | Sent in full on every path where that is cheap | *status* | 24 | 0.0036 | 0.0449 | +0.0413 ± 0.0024 | 11.19 → 7.09 | kept |
| Urgent repeats | The repeats within that rule | *status* | 24 | 0.0036 | 0.2370 | +0.2333 ± 0.0065 | 11.19 → 5.56 | kept |
| Packing under a budget | Messages share a symbol | *small messages* | 12 | 0.103 | 2.748 | +2.645 ± 0.085 | 2.67 → 2.64 | kept |

Without the tail timer, `tests/found/shedding-on-a-lossy-path.toml` also fails: losses are reported over 100 ms late. The timer is costly for
a stream that is mostly silent. In `after-silence` it raises the wire ratio from 38 to 47, and saves no messages.

## Kept, because they save bytes or latency, or keep a setting's meaning

| case | what it does | where it shows | seeds | with | without | change | wire ratio | fate |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Small symbols go alone | They are repeated, and never padded into a repair | `fibre-cut` | 48 | 0.0046 | 0.0031 | -0.0015 ± 0.0011 | 2.86 → 2.96 | kept: bytes |
| One whole copy is enough | While the quickest of three paths is clean | `everyday` | 8 | 0.0000 | 0.0000 | +0.0000 ± 0.0000 | 2.77 → 3.10 | kept: bytes |
| Shared copy | The slower paths each copy a part of the stream | `flapping-fibre` | 48 | 0.0130 | 0.0044 | -0.0086 ± 0.0023 | 3.02 → 3.06 | kept: bytes, but see below |
| `stagger_below` | No staggering once the first path has late repairs | `long-fades` | 48 | 0.0541 | 0.0582 | +0.0041 ± 0.0019 | 2.88 → 2.91 | kept: bytes |
| No spreading after a cut | Two remaining paths get only what they need | `long-fades` | 48 | 0.0541 | 0.0529 | -0.0012 ± 0.0007 | 2.88 → 2.91 | kept: bytes |
| `MIN_REPAIRS` | At least 0.02 repairs beside the sources | `everyday` | 24 | 0.0000 | 0.0000 | +0.0000 ± 0.0000 | 2.78 → 2.73 | kept: p99.9 is 17.6 ± 0.8 ms, not 25.9 ± 1.2 |
| `MIN_SPARSE_RATIO` | So few repairs are all dense | `everyday` | 8 | 0.0000 | 0.0002 | +0.0002 ± 0.0002 | 2.77 → 2.80 | kept: p99.9 is 17.8 ± 1.5 ms, not 24.5 ± 1.3 |
| Proportional spreading | Raises the ratios towards the paths' shares of the rate | `everyday` | 8 | 0.0000 | 0.0003 | +0.0003 ± 0.0003 | 2.77 → 1.25 | kept: it defines the default policy |
| `MAX_PROPORTIONAL_TOTAL` | Raises the total so that the shares meet the needs | `everyday` | 8 | 0.0000 | 0.0000 | +0.0000 ± 0.0000 | 2.77 → 2.69 | kept: the same |
| An overdrawn budget | Holds the budget while paths are suspect | `no-feedback`, budget 2.3 | 6 | 1.07 | 0.04 | -1.03 ± 0.06 | 2.31 → 2.57 | kept: the budget is a limit |

## Kept, with weak evidence

These showed a weak gain or none. Either our workloads seldom reach them, or their purpose is one that these figures do not measure.

| case | what it does | where it shows | seeds | with | without | change | wire ratio | fate |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sparse repairs of degree three | Cover every symbol at a low ratio | `short-fades` | 48 | 0.0183 | 0.0196 | +0.0013 ± 0.0005 | 2.84 → 2.83 | kept: a weak gain |
| `SECOND_REPEAT_LAGS` | The second repeat goes halfway | *status* | 24 | 0.0036 | 0.0057 | +0.0021 ± 0.0006 | 11.19 → 11.22 | kept: a weak gain |
| `SHARED_COPY_TOTAL` | Three paths carry at least 2.4 | *wide fibre* | 24 | 0.0008 | 0.0032 | +0.0023 ± 0.0013 | 3.24 → 2.91 | kept: a weak gain |
| The larger of two loss rates | Rises quickly and falls slowly | `long-fades` | 48 | 0.0541 | 0.0549 | +0.0008 ± 0.0005 | 2.88 → 2.85 | kept: no workload had rising loss |
| Hold-down time | Damps a flapping path | `flapping-fibre` | 6 | 0.0094 | 0.0086 | -0.0008 ± 0.0055 | 3.02 → 2.93 | kept: one pattern of flapping tried |
| A last dense repair | Covers the symbols before a pause | `uneven` | 6 | 0.0191 | 0.0187 | -0.0005 ± 0.0003 | 2.85 → 2.85 | kept: seldom reached |
| The relay makes dense repairs | Spares the first hop | `fibre-cut` | 48 | 0.0046 | 0.0036 | -0.0009 ± 0.0006 | 2.86 → 2.84 | kept: the first hop is not scarce here |
| Repairs leave up to 2 ms early | They share a system call | `fibre-cut` | 48 | 0.0046 | 0.0034 | -0.0012 ± 0.0007 | 2.86 → 2.85 | kept: processor time was not measured |
| Shedding on arrival | Refuses a message that no path has room for | *overload* | 12 | 20.26 | 20.19 | -0.07 ± 0.01 | 0.91 → 0.91 | kept: one kind of overload tried |
| A lone source outlives its window | The delay may be less than its estimate | *overload* | 12 | 20.26 | 20.18 | -0.08 ± 0.01 | 0.91 → 0.91 | kept: see below |

Without the last rule, 3,000 runs of the swarm did not finish in 40 s. They take 9 s with it. We did not find out why.

## The review's list

| in 0.1.0 | now |
| --- | --- |
| `GENEROUS_LOAD`, 2.4 | It remains as `SHARED_COPY_TOTAL`. It has no effect at the port's rates, where spreading already asks for more. |
| `target_miss` is not read with four paths | Gone. A test checks every number of paths. |
| The unnamed curve fit | It remains, with named constants, in `forecast.rs`. It is a model and not a case, so it was not switched off. |
| `budget` switches on packing | It remains, and is in the tables. |
| `Health::judge` and its flags | Replaced by four states and one table, in `path/state.rs`. |
| The circuit breaker | Replaced by the controller in `path/congestion.rs`, which was not examined here. |
| The three-symbol lane | It remains, and is in the tables. |
| `doubted` | Gone. Put back, it changes no misses in *fading fibre* (8 seeds), and raises the wire ratio from 3.48 to 3.96. In `hostile` (6 seeds), misses are 0.0001 ± 0.0001% with it and 0.0003 ± 0.0002% without, and p99 is 27 ms against 30. |
| `Pulse`, `Chatter` and the flurry | Replaced by one control timer for each path, and the tail timer. The pulse's second timer was not measured alone. |
| Three loss estimates | Merged into one estimator. That was not measured alone. |

## What we guessed wrong, and what is left

- `MIN_REPAIRS` and `MIN_SPARSE_RATIO` looked useless by missed deadlines. They show only in p99.9 latency.
- `MAX_UNCOVERED_BURST`, packing and moving the excess to other paths saved nothing in the scenarios that we tried first. Each showed a clear gain in a
  workload written for it. So "no change" proves little, and the cases kept on weak evidence need such workloads before they go.
- The shared copy is a trade, and perhaps a bad one. It saves 1% of the bytes, and triples the misses when the fibre flaps. It has since been [removed](urgency.md#the-shared-copy).
- Proportional spreading more than doubles the bytes while all paths work. It was tried against few faults here, and no gain was beyond noise.
