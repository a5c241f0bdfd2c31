# Status

This is 0.4.0. The wire is version 5. [The open bugs](bugs/open) and [the limits](bugs/limits) have a file each.
The known wrong answers of 0.3.0 were fixed by 35500b9f, from which the speed work started. Twenty of their outside scripts were played again on the release, and held.

## Wrong answers

None is known that has a fix left to try. [The outside check](runs/check-of-0.4.md) found two broken promises, and both are fixed.
One lead is [not traced](runs/failures-under-load.md#storm-again): in one starved run, a `lost_after_end` line named a number that already had a frame, or was never sent.

## The bars

[The figures](runs/figures-of-0.4.md) have every run. Ratios are to 0.3.0's processor time, as medians of three runs by turns.

| | bar | measured | met |
| --- | --- | --- | --- |
| `both-ways`: the centre; all roles | 0.50; 0.60 | 0.655; 0.85. The worst pair has 0.66; 0.85. **The relays take 1.03** | no |
| `trunked`: the same | 0.45; 0.55 | 0.78; 0.77 | no |
| `edge`; UDP gateways; relays with no trunks | 0.60; 0.60; 0.80 | 0.81; 0.74; 0.875 | no |
| `edge`'s misses | 0.03% | 0.046, 0.027, 0.030% | not always |
| a relay's 500,000 packets on one thread | no drops, all recoding | no drops in six runs, but it gives up as much as half of its recoding | in part |
| a lone crane's ends | the time of plain copies | twice that | no |
| a direct driver's gap when hosts fail | 40 ms | 21 ms with one crane. [With 250](runs/the-port-at-0.4.md#250-driven-cranes) the hosts' faults do not show, but the machines' own stalls break it | with one crane |
| the command for a change of desk; in a cut | 80; 180 ms | 77 to 80; 183 to 196 | not in a cut |
| a relay's death or stall; in a cut | 60; 100 ms | 28; 42 | yes |
| a desk reaches its PLC | both routes | a round trip of 18 ms, and 55 in a cut | yes |
| overload on real processes | 33 figures | 11 hold. At twice the capacity no video stays whole, and up to 16% of the commands miss | no |
| `uneven-port` | 0.1% | [0.12 to 0.75%](decisions/placement.md) | no |
| one view of the port | six items | [the shift's page and its test](../docs/shift.md) hold. A recorder's gateway at the host, and most of the list of friction, are not built | in part |
| one machine, every fault | 500 cranes | 250 pass three runs of three, with UDP gateways. 500 miss 32% | no |
| 4,000 in the simulator | 99.9% | 0.005% missed | yes |
| 4,000 at a low rate on one machine | 99.9% | [0.24 and 53% missed](runs/where-the-time-goes.md#with-smaller-groups-at-691369fd); with more threads they did not come up | no |
| 1,008 on many machines: clean misses; the worst crane's | 0.1; 1% | 0.023; **1.6%**, and 3.1% of all | no |
| [4,000 on many machines](runs/the-port-at-0.4.md#with-room-on-each-machine) | the same, and a third clean | 0.065; **14%**, and 5.4% of all. 30% were clean in one phase, and 40 cranes have no record | no |
| the swarm; the soak; the fuzzers | no breach; level memory | no breach in 49,500 seeds, but 95 lapses; 1 to 8% more memory in the second half hour; no failure | yes |
| [the upgrade and the packages](runs/release-0.4.md) | tried | a crane's move costs it 2 to 5 s, and its desk 3 to 11 | yes |
| the manual | 320 KB | 319 KB | yes |
| CI | 20 minutes | about 22 | no |

## Worse than 0.3.0

- The relays' time in `both-ways`, by 3%. The sources have 23,000 more lines, and a release build takes about ten minutes.
- [RR1](bugs/open/RR1-commands-miss-more-in-bursts.md): commands in bursts of loss miss 0.013% for 0.0017%, on one seed. OG8: a paused host's cranes return more slowly.
- A release waits until its desk has run for its longest deadline ([PL4](bugs/fixed/PL4-a-release-asks-only-the-present-crane.md)).

## What is next

- **Speed.** [The centre](decisions/fewer-turns-at-a-centre.md), [the sender](decisions/what-is-left-at-a-sender.md) and [the relay](decisions/a-relays-wake-ups.md) each say where their time goes. The centre's bar needs a compact state for each path, and fewer control packets. Train [the profile](decisions/profile-guided-builds.md) again before each release.
- **The whole port** needs machines whose cores nobody shares.
- **Not begun:** US4, MS4, and the target rate's slow recovery. With a distant direct driver and the fibre cut, a recorder misses about 9%.
- **Not measured:** a socket on ARM64. The manual's comparison with SRT and RIST is still 0.3.0's, since SRT did far worse in the new runs, for no known reason.

## Tests

- [The comparison with 0.3.0](decisions/comparison.md) replaces the ceilings. Four in five fresh sets of seeds still break a plain limit that 0.3.0 breaks too (CM1).
- **Looser than 0.3.0's:** a scenario file's own limits, the floor of `after_two_seconds_of_rain…`, a spare's early takeover in the lab, and one assertion of `the_misses_of_a_stall_of_the_machine_are_struck`. [The outside check](runs/check-of-0.4.md#tests-that-were-read-a-second-time) lists the later ones.
- `a_sender_with_a_quarter_of_its_core_keeps_some…` and `a_relay_keeps_its_bars` pass by the luck of their seeds. On crowded cores, [some tests of real processes fail](runs/failures-under-load.md#not-fixed).
