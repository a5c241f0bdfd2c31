# Status

This is 0.4.0, which is not released. The wire is version 5, and control version 1. [The open bugs](bugs/open) and [the limits](bugs/limits) have a file each.

## Wrong answers and lost data that are open

| harm | bugs |
| --- | --- |
| A take that is held up undoes a later assignment; repeats fail although they act | XD5, ZD8; the rests of XO12, XD4 and XD16 |
| Messages get no number after a crash or a change of hosts | XC1, XC6, XL6, XL8, XL9, ZL9, ZL10; the rests of XC2 and XD11 |
| A revoked client with a short serial number gets in, beside two roots of one name | the rest of ZL4 |
| What only a host got counts as `received` | ZL7, XC4 |
| An overloaded relay forwards nothing; a stream stays paused; a host collapses | YC1 to YC4, XS3, XS5, XS7, ST4, O9 |
| Monitoring is too kind or too harsh | XO2, XO4, XO9 to XO11, XU4 to XU7, YO4 |

The fixes of control are narrow ones: commands are still ordered by dates, and each hop still numbers anew.
Outside tests found 29 bugs in 1f95b93d, and 18 more in the fixes. The fixes of those 18, and those of the operator's tools and of the direct drive's numbers, have had no outside test.

## The bars

[The figures](runs/figures-of-0.4.md) are from before these fixes. Ratios are to 0.3.0's processor time.

| | bar | measured |
| --- | --- | --- |
| `both-ways`: the centre; all roles | 0.50; 0.66 | 0.655; 0.85. The relays take 1.03 |
| one machine, every fault | 500 cranes | 250 pass, and 500 miss 32% |
| [4,000 on many machines](runs/the-port-at-0.4.md#with-room-on-each-machine) | 0.1% missed | 5.4%, and 0.065% away from the machines' stalls. 40 cranes have no record |
| overload on real processes | 33 figures | 11 hold. At twice the capacity no video stays whole |
| a direct driver's gap when hosts fail | 40 ms | 21 ms with one crane. Not shown with 250 |
| a change of desk in a cut | 180 ms | 183 to 196 |

[The centre](decisions/fewer-turns-at-a-centre.md), [the sender](decisions/what-is-left-at-a-sender.md) and [the relay](decisions/a-relays-wake-ups.md) each say where their time goes.
Train [the profile](decisions/profile-guided-builds.md) again before measuring: it is older than the fixes.

## Weaker than 0.3.0

- A gateway's messages are `passed_on`, and [a firewall's silent drops](decisions/gateway-evidence.md) have no number and no alarm.
- Bytes 2 and 3 of a command's frame are no longer zero (ZL6), and a demuxer needs a `queue` (ZL8).
- A release waits until its desk has run for its longest deadline (PL4), and up to 2 s for a deaf desk.
- A stream that overspent its `budget` misses more (UP2). RR1 and OG8.
- The manual's comparison with SRT and RIST is still 0.3.0's. No socket has been tried on ARM64.

## Tests

- [Some still fail by chance](runs/chance-failures.md) on crowded cores, and not all have had five runs with stops.
- Four in five fresh sets of seeds break a plain limit that 0.3.0 breaks too (CM1). `a_sender_with_a_quarter_of_its_core_keeps_some…` and `a_relay_keeps_its_bars` pass by the luck of their seeds.
- **Looser than 0.3.0's:** a scenario file's own limits, the floor of `after_two_seconds_of_rain…`, a spare's early takeover in the lab, and one assertion of `the_misses_of_a_stall_of_the_machine_are_struck`. [An outside check](runs/check-of-0.4.md#tests-that-were-read-a-second-time) lists more.
- Most open bugs' scripts are played only on request. OG8, D11, O11 to O13, Z19, Z26, Z29, Z35, XT3, XT4, ZL8 and the rests of fixed bugs have no expected failure.
