# Status

This is 0.4.0, which is not released. The wire is version 5, and control version 1. [The open bugs](bugs/open) and [the limits](bugs/limits) have a file each.

## Wrong answers and lost data that are open

| harm | bugs |
| --- | --- |
| A release is refused, delayed or confirmed too early, or an older assignment follows it | KD12, KD13, KD15, JM4, KD2, KD14, KD17; the rests of KD9, KD10 and XO12 |
| Messages get no number, or a false one | KL6, KL7, KL13, KL14; a sender that boots |
| A stall or a blackout costs a long deadline messages | CI6, XS6 |
| A revoked client with a short serial number gets in, beside two roots of one name | the rest of ZL4 |
| An overloaded host or relay collapses; a stream stays paused | YC1, YC2, YC4, the rest of YC3, XS3, XS5, XS7, ST3, ST4, O9 |
| Monitoring is too kind or too harsh | XO2, XO4, XO9 to XO11, XU4 to XU7, YO4, ZD6 |

Commands are ordered by [compare-and-set](decisions/compare-and-set.md), under [a judge that sees only answers](decisions/one-order-judges-control.md). Each message has [one outcome](decisions/one-outcome.md), but hosts still keep some books.
Outside tests found 17 bugs in the first and 14 in the second. The ten fixes of the second have had no outside test, nor have those of KD11 and CI7.

## The bars

Ratios are to 0.3.0's processor time.

| | bar | measured |
| --- | --- | --- |
| [`both-ways`](runs/one-machine-after-the-fixes.md): the centre; all roles | 0.50; 0.66 | 0.67; 0.84. The relays take 0.99 |
| one machine, through a cut | 500 cranes | 320 pass three times in a row, and 500 miss 11% |
| [4,000 on many machines](runs/where-the-ports-time-goes.md) | 0.1% missed | 2.9%, and 0.0065% away from the machines' stalls. It fails by its worst crane. 2,000 pass three times in a row |
| [overload on real processes](runs/figures-of-0.4.md#overload), before the fixes | 33 figures | 11 hold. At twice the capacity no video stays whole |
| a direct driver's gap when hosts fail | 40 ms | 21 ms with one crane. Not shown with 250 |
| a change of direct desks in a cut | 180 ms | 235 to 243, on a busy machine |

[The ends](decisions/what-is-left-at-the-ends.md) and [the relays](decisions/a-relays-crossings.md) each say what was tried, and what stands in the way.

## Weaker than 0.3.0

- A take or an assignment by the API needs `listed_at`. An assignment takes one or two more round trips, and can end in doubt.
- What a gateway or a host takes is `passed_on`, and [a firewall's silent drops](decisions/gateway-evidence.md) have no number and no alarm.
- Bytes 2 and 3 of a command's frame are no longer zero (ZL6), and a demuxer needs a `queue` (ZL8).
- A release waits until its desk has run for its longest deadline (PL4), and up to 2 s for a deaf desk.
- A stream that overspent its `budget` misses more (UP2). RR1 and OG8.
- The manual's comparison with SRT and RIST is still 0.3.0's. No socket has been tried on ARM64.

## Tests

- [Some still fail by chance](runs/chance-failures.md) on crowded cores, and not all have had five runs with stops.
- Four in five fresh sets of seeds break a plain limit that 0.3.0 breaks too (CM1). `a_sender_with_a_quarter_of_its_core_keeps_some…` and `a_relay_keeps_its_bars` pass by the luck of their seeds.
- **Looser than before:** [a second reader's list](reviews/second-reading-of-control-and-outcomes.md), which says what has been mended, and [an older one](runs/check-of-0.4.md#tests-that-were-read-a-second-time).
  So are a scenario file's own limits, the floor of `after_two_seconds_of_rain…`, a spare's early takeover in the lab, and one assertion of `the_misses_of_a_stall_of_the_machine_are_struck`.
- Most open bugs' scripts are played only on request. OG8, D11, O11 to O13, Z19, Z26, Z29, Z35, XT3, XT4, ZL8 and the rests of fixed bugs have no expected failure.
- The lab counts a run's first 70 ms as clean on a host whose clock is behind, which only makes its verdict stricter.
