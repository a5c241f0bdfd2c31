# The sweeps before 0.3.0

All are in virtual time, on fresh seeds. No run broke safety.

## The swarm

**200,000 seeds, with no breach.** The last 57,000, from 4,300,000,000, were played on the release with assertions. 27 failed other demands. They were not traced; the longest stall is 6 s, on seed 4,300,002,994.

The rest of this section is about 134,000 from 4,200,000,000. Half were played at about c538f867, 12,000 at d3faf533, and 55,000 on two late drafts of 5ccada1c.
Those builds had assertions. The release build of ec46915d played 9,000 more, from 4,200,200,000, and 2 failed in the ways below. Four runs panicked in the simulator's own liar, which took a record's parts to come in order. That is mended (`found/liar-meets-parts-out-of-order.toml`).

**85 others fail, or one in 1,600.** [The run before](swarm.md#the-last-run) had 9 in 26,000, or one in 2,900. We shrank 70, and played each at a4f87b33 on its own seed and 12 more.
Shrinking fits a file to today's code, so the last column understates what is old. Seeds below are less 4,200,000,000.

| failure | runs | shrunk | of those, fail at a4f87b33 too |
| --- | --- | --- | --- |
| other streams cost an urgent one its share | 35 | 29 | 7 |
| a stall, or slow healing; the longest took 3.6 s | 25 | 21 | 14 |
| more misses after healing | 16 | 12 | 8 |
| a loss or a blackout is reported late | 4 | 3 | 2 |
| an alarm blames an innocent path | 3 | 3 | 3 |
| a needless hand-over | 2 | 2 | 1 |

We read these. **None is mended, and the rest are not traced.** *New* means that a4f87b33 passes on all 13 seeds, and c538f867 fails on four or more of 12.

| seeds | new | what happens |
| --- | --- | --- |
| 65130; perhaps 8715, 50070 and 84994 | yes | When the commands' sender is killed, the last deliveries of its epoch are named as late, and so count as missed. 16 of the 29 files of this kind kill an end |
| 21596 | yes | A second after a restart, corrections of the clock by under 1 ms cost 116 commands, none of which is lost. It looks like N20 |
| 85572 | yes | A receiver restarts while the good path is cut one way. That path is not used for 0.9 s after the cut, and the other is too thin |
| 98262 | yes | With no `rate`, and a hop that duplicates a fifth of the packets, nothing is on time for 2 s after a receiver's pause. Cause unknown |
| 50105 | yes | `copies` loses a few messages 1.6 s into each session, on a path with a queue of 3 ms |
| 3103, 75912 | | After a slow spell on the only path, messages of many symbols miss a short deadline for 1.7 s more |
| 40029 | | A session begins during a long route. Beside a bulk stream, the path then stays suspect for a deadline of 10 ms for 2 s |
| 9727, 24777 | | `copies` has no repairs, and long messages overflow a short queue |
| 8556 | | Under a `budget`, a receiver's pause makes the best path seem lossy, and half of the stream goes to a late one. It looks like K13 |
| 3380 | | A queue of 3 ms drops 13% on a thin path, and the alarm says that its relay drops one stream |
| 41947 | | [S27](../bugs/fixed/S27-twin-displaces-an-idle-end.md) |
| 25640 | | The relays lack a core for 62% of the time, and drop 2,040 packets. The checker still counts their paths as working |

## The fuzzers

Each of the nine targets had five minutes of processor time at 37967f6c, where a campaign has 30. **None failed.**

| | peer | liar | consoles | relay | receipts | decoder | config | parsers | ring |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousand inputs | 40 | 22 | 9 | 142 | 54 | 32 | 4,410 | 18,443 | 380 |

## Port days

2,000 random days within the brief, from seed 8,810,000. One path suffers anything, and the others lose at most 5%.

| | missed | days over 0.1% | wire ratio |
| --- | --- | --- | --- |
| c538f867 | 0.0005 ± 0.0001% | 0 | 3.07 |
| a4f87b33 | 0.0005 ± 0.0001% | 0 | 3.09 |

**`scripts/compare-scenarios` was not run,** for lack of processor time.

## Relays at the edge

At d3faf533, as means of seeds 55101 to 55103. `fades-uplink-lean` asks for a wire ratio of 1.5, and was not expected to pass.

| file | missed | worst stream | wire ratio | after the relays | passed, of 3 |
| --- | --- | --- | --- | --- | --- |
| `commands-alone` | 0.0006% | 0.022% | 10.42 | 9.58 | 3 |
| `fades-of-20-ms` | 0.041% | 0.126% | 2.28 | 1.40 | 3 |
| `fades-uplink-lean` | 0.014% | 0.044% | 2.41 | 2.27 | 0 |
| `fades-uplink` | 0.014% | 0.044% | 2.41 | 2.27 | 3 |
| `fades` | 0.0087% | 0.041% | 2.27 | 1.38 | 3 |
| `jitter-spells` | 0.025% | 0.066% | 2.77 | 2.06 | 3 |
| `no-feedback` | 0.0063% | 0.023% | 2.99 | 2.51 | 3 |
| `random-bursts` | 0.003% | 0.016% | 2.34 | 1.45 | 3 |
| `recorded-5g` | 0.059% | 0.171% | 2.31 | 1.46 | 3 |
| `shared-radios` | 0.0098% | 0.046% | 2.30 | 1.42 | 3 |
| `tight-radios` | 0.015% | 0.067% | 2.33 | 1.48 | 3 |

`scripts/draw-performance` showed two things that we had not known. At the edge, a `target_miss` misses more than the default, for more bytes: 0.014% at 3.99,
against 0.0086% at 2.24. And in fades a `budget` of 2.6 spends 2.67. Neither was traced. The 5G path's bytes under that budget are the same at a4f87b33.

## Recorded radios

At d3faf533, on seed 55104. In `cut-` the 5G path follows a recording and the microwave fades. In `pair-` both follow recordings, and in `alone-` one radio is left.
[The older figures](performance-to-0.2.md#recorded-radios) flattered coding, since `copies` did not then slow down for a queue.

| recording | default (wire ratio) | `--policy copies` |
| --- | --- | --- |
| `alone-campus` | 5.9% (1.21) | 5.9% |
| `alone-tmobile` | 14% (1.15) | 14% |
| `cut-5g-n78` | 0.015% (2.89) | 0.028% |
| `cut-5g-n8` | 0.057% (2.89) | 0.11% |
| `cut-hspa-campus` | 0.18% (2.86) | 0.33% |
| `cut-lte-tmobile-up` | 0.38% (2.77) | 0.73% |
| `cut-lte-verizon-down` | 0.58% (2.76) | 1.1% |
| `cut-starlink` | 0.043% (2.83) | 0.071% |
| `pair-campus-starlink` | 0.22% (2.22) | 0.22% |
| `pair-tmobile-campus` | 3.4% (2.08) | 3.4% |
| `pair-tmobile-starlink` | 0.53% (2.15) | 0.52% |
