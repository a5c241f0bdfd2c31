# Status

This is 0.4.0, which is not released. The wire is version 5, and control version 1. [The open bugs](bugs/open) and [the limits](bugs/limits) have a file each.

## Wrong answers and lost data that are open

| harm | bugs |
| --- | --- |
| A release is forgotten, or an older assignment follows it; a sound assignment is refused | QO18, QO5; the rests of KD10 and XO12; KD2 |
| Messages get no number | QF6, QF9, QF11, QF14, QO7, QO13 |
| A steady latency leaves a direct driver's watchers nothing | QC8 |
| An overloaded host or relay loses more than it must | ST3, ST4, O9; the rests of XS3, XS5, XS7, YC3 and YC4 |
| Monitoring is too kind or too harsh | QM6, QM8; QM1, QM4, QM7, QM12, QC9, VW2 |
| An upgrade or a start costs more than it should | QO2, QO15, QO19, QF13 |

Commands are ordered by [compare-and-set](decisions/compare-and-set.md), under [a judge that sees only answers](decisions/one-order-judges-control.md). A bare release from another machine can still be refused for 5 s after a stall of its host.
Each message has [one outcome](decisions/one-outcome.md), but hosts still keep some books. A full thread [puts whole connections aside](decisions/whole-connections.md), beside the older rules. Each drive has one account, beside some older excuses.

The latest outside tests found 45 bugs in 564436ad, and 33 in or near their fixes (QF and QM). The fixes of those 33, of overload and of CI9 have had no outside test, nor have those of JM4, KD14, KD17, KL13, QC6, QC7, QC10, QL15 and QL16.

## The bars

Ratios are to 0.3.0's processor time. All were measured before the rules of overload last changed.

| | bar | measured |
| --- | --- | --- |
| [`both-ways`](runs/one-machine-after-the-fixes.md): the centre; all roles | 0.50; 0.66 | 0.67; 0.84. The relays take 0.99 |
| one machine, through a cut | 500 cranes | 320 pass three times in a row, and 500 miss 11% |
| [4,000 on many machines](runs/where-the-ports-time-goes.md) | 0.1% missed | 2.9%, and 0.0065% away from the machines' stalls. It fails by its worst crane. 2,000 pass three times in a row |
| [overload on real processes](runs/figures-of-0.4.md#overload) | 33 figures | 11 hold. At twice the capacity no video stays whole |
| a direct driver's gap when hosts fail | 40 ms | 21 ms with one crane. Not shown with 250 |
| a change of direct desks in a cut | 180 ms | 235 to 243, on a busy machine |

[The ends](decisions/what-is-left-at-the-ends.md) and [the relays](decisions/a-relays-crossings.md) each say what was tried, and what stands in the way.

## Weaker than 0.3.0

- A take or an assignment by the API needs `listed_at`. An assignment takes one or two more round trips, and can end in doubt.
- What a gateway or a host takes is `passed_on`, and [a firewall's silent drops](decisions/gateway-evidence.md) have no number and no alarm.
- Bytes 2 and 3 of a command's frame are no longer zero (ZL6), and a demuxer needs a `queue` (ZL8).
- A release waits until its desk has run for its longest deadline (PL4), and up to 2 s for a deaf desk.
- A large reload takes twice as long (XS5), and a start can wait 4 s for another run (QF13).
- A stream that overspent its `budget` misses more (UP2). RR1 and OG8.
- The manual's comparison with SRT and RIST is still 0.3.0's. No socket has been tried on ARM64.

## Tests

- [Some still fail by chance](runs/chance-failures.md) on crowded cores, and not all have had five runs with stops.
- The outside checker of the core passed 9 of 23 runs on crowded cores. Twelve broke only timed rules, and two a rule that forbids a repeat after a crash.
- The outside stress of control passed 10 of 40 seeds. It demands frames for what a crane has refused, or has logged as `unreported` after a boot, which explains each such failure that was traced. Four seeds gave false listings at a load of 330, and are not traced.
- Four in five fresh sets of seeds break a plain limit that 0.3.0 breaks too (CM1). `a_sender_with_a_quarter_of_its_core_keeps_some…` and `a_relay_keeps_its_bars` pass by the luck of their seeds.
- **Looser than before, or fitted to a result:** second readers' lists of [the latest](reviews/second-reading-of-numbers-overload-and-accounts.md), of [control and outcomes](reviews/second-reading-of-control-and-outcomes.md), and [an older one](runs/check-of-0.4.md#tests-that-were-read-a-second-time).
  So are a scenario file's own limits, the floor of `after_two_seconds_of_rain…`, a spare's early takeover in the lab, and one assertion of `the_misses_of_a_stall_of_the_machine_are_struck`.
- Most open bugs' scripts are played only on request. OG8, D11, O11 to O13, Z19, Z26, Z29, Z35, XT4, ZL8, XF8 and the rests of fixed bugs have no expected failure. Six fixes of the upgrade's steps have no test in CI.
- The lab counts a run's first 70 ms as clean on a host whose clock is behind, which only makes its verdict stricter.
