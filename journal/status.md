# Status

This is 0.3.0, and its wire is frozen. **It is not ready for a port: hidden pauses can leave messages silently late.** [83 bugs are open](bugs/open), some of them twice under different ids. 17 [cannot be mended](bugs/limits), and 565 are fixed, some in part.
[The README](../README.md#known-issues) lists the open ones and those rests, worst first.

## Next

1. The clock: WA2 has a fix left to try, and N18, CL3 and CL4 are mended only in part. WA1 and the rest of LH1 are regressions that give needless `late` reports.
2. Losses with no number, and wrong answers, with a fix left to try: UA3, WB2, VI3, WC1, VH3, WD2, UP1, UA6, VG10 and LD8. `lost_after_end` has no frame, so a framed gateway's application finds it only in the log.
3. No outside test has tried the fixes of LH1, UA5, UC1 to UC5, WA3 to WA5, WB1 and WB3. Nearly half of the finds in other fixes were regressions.
4. Z17: busy relays [still grow](runs/soak-of-an-hour.md). MS1, Z19, and most of the bugs of overload and of the scheduler, which had no time. Moves between threads are off by default (A2). The scripts of A1 and M8 have failed on a busy machine, and that is not traced.
5. [The swarm](runs/swarm.md) fails 48 of 30,000 fresh seeds at a2035389, none in safety. Twelve are not traced, and c538f867 passes four of those. 2,000 port days missed 0.0011% there, against c538f867's 0.0006%. Two days of LH1 made that difference, and pass now. Not run: `compare-scenarios`, `desks-whole-port` and `--timed`.
6. Tests. Eight open bugs have no expected failure, WD1 has no test, and many new tests were not seen to fail first; each bug's file says so. The test of 48 lines paces its load, and [others are still loose](decisions/seeds.md#closing-the-gaps). The survey's comparison of verdicts with real runs is still ignored. See also [the last second reading](reviews/tests-changed-last.md), [the promises with no test](reviews/unplayed-promises.md), and [the failures under load](runs/failures-under-load.md).
7. Review the limits that rest on a premise: Z6, Z10, Z15, Z20, and the rests of J7 and DA3.

The fixes since c538f867 [cost 4 to 6% more processor time](runs/cost-of-the-fixes.md). The figures below are of 9c558a2c.

## The bars

| | met | not met |
| --- | --- | --- |
| wrong answers | the reproductions of each family; no breach of safety in [the outside checks](runs/promise-checks.md) | N18; needless `late` under 0.002% on real processes. The last check still found one wrong answer, of `release`, which is mended |
| the house | five crates, one turn, eight seeds, one rig, a README of 5 KB | a manual of 235 KB (333); half of the test build; tests that no shift of the samples breaks |
| [the data plane](runs/data-plane.md) | a relay's 500,000 packets, on 0.73 to 0.89 of the cores | **every bar of processor time,** below. Memory for each crane rose by 2 to 7% |
| [recovery](runs/port-at-scale.md) | 4,000 start in 5.5 s, and 1,500 are taken in 1.9 s; half a pool is back in 0.33 s; spares change with no epoch | idle cranes reach a spare in 6 s, not 2; leaving a sick relay was not timed, and its alarm can be missing. Placement on relays is not built |
| [overload](decisions/one-line.md) | the bars in virtual time, with little slack, but for one | a relay's stall of 100 ms loses up to 94 ms, not 85; five timed cases of overload and stalls |
| [fewer misses](runs/sweeps-of-0.3.md) | the edge files: `fades` 0.0087% at an air ratio of 1.38; 2,000 port days, 0.0005% as before; `metered` | `fades` on real processes, 0.031% for 0.02%; `250-cranes-edge`, 0.037% for 0.03%; copies better on 2.8% of networks, for 0.5%; [half the constants, and one controller](decisions/one-planner.md) |
| [links, hosts and files](runs/release-0.3.md) | 29 of 30 scripts | `w2-narrow-router` missed 0.16% in one run of 13, under load; not traced |
| [desks](decisions/desks.md) | a change in 25 ms, at worst 55; the hop in 1 ms; 10,608 changes under faults; GStreamer and ffmpeg | |
| [incidents](decisions/incidents.md), [fleets](decisions/a-real-fleet.md) | 720 of 729 causes, and none wrong; rotation, revocation, and 40,000 cranes in 18 s | |
| [the survey](decisions/survey.md) | rates within 3.3% | 16 of 20 verdicts agree with a real run |
| [one machine](runs/whole-port.md#one-machine) | 250 and 320 cranes through a cut, on the faster of two machines | 400 (1.0%) and 500; 192 with every fault (0.17%); 4,000 nearly idle (0.12 to 0.57%); the uneven port (2 to 3%) |
| [many machines](runs/whole-port.md) | 200 cranes with every fault, once, on chosen machines (0.072%) | 400 (0.19%) and 1,008 (4.0%, and 0.04% without stalls). **4,000 were not tried** |
| [beside the others](decisions/beside-the-others.md) | | a tenth of the best peer's misses (an eighth to two fifths); half of its time (0.67 of RIST's, 0.52 of SRT's) |
| [checks](runs/promise-checks.md) | an hour's soak, and short runs of the fuzzers, before the last fixes; 200,000 seeds of the swarm with no breach, 57,000 of them on the release | 13 of 147 timed cases broke, and 6 were spoiled. 114 of those seeds fail other demands, or one in 1,750 against one in 2,900 before, and most are not traced |
| [the release](runs/release-0.3.md) | the upgrade costs each crane 0.6 s; stored files of both formats; old programs; three kinds of package | the wheel has no GStreamer plugin; not every statement of the manual was checked |

| at 250 cranes, as a ratio to a4f87b33 | measured | bar |
| --- | --- | --- |
| all roles, with rings; with UDP gateways | 0.85; 0.89 | 0.50; 0.62 |
| the centre, sending; receiving | 0.74; 0.77 | 0.45; 0.35 |
| short messages | 0.75 | 0.4 |
| no trunks, 128 cranes | 0.82 | 0.62 |
| relays at the edge | 0.81 | 0.58 |

So a core carries 16 cranes in place of 13.7, where the goal was 27. The roofline is 7.4 µs a message, and it takes 31. The profile is flat, and flat lanes for each thread were never built.

## What has got worse

- The source has grown by over a third since a4f87b33, where the aim was to shrink it.
- A relay adds up to 2 ms. A scrape of 4,000 peers has 3.7 MB. The endpoint's unit has lost `PrivateUsers`. An overloaded host may log without limit for its unframed receivers.
- The cipher's SIV mode is our own composition, and has had no outside analysis.
- The ceiling of T33 [was loosened](decisions/seeds.md) after it had failed, and [other checks](runs/cost-of-right-answers.md) are weaker too.

## Not done

- Not run on this code: `compare-scenarios`, lying relays on real processes, the ARM64 package, and `cargo deny check advisories`. The upgrade and the packages were tried before the last few fixes.
- A centre's memory rose from 13.5 to 14.8 MiB in the soak's last quarter, so a slow leak is not ruled out.
- Not tried: over 1,024 neighbours, and the effect of the units' CPU weight. Routes with a socket's own values, `tunnel_loop` and a relay's `send_fails` have no test.
- Only the clock has the field's words. `tests/system` has its proxies and record in both Rust and Python.

## Tests to watch

`stalls_that_overload_a_receiver_do_not…` and `a_relay_keeps_its_bars` are near their limits. `adversity video::` passes by one frame.
`endpoints_hold_many_peers…` and `peers_on_different_threads_share_a_port…` each failed once at a load of over 100.
So did `four_thousand_peers…` and `a_full_ring_keeps_its_messages…`. `incidents::random` and `ten_sites_get_their_rates_and_mtus` need quiet cores.
`a_hostile_receiver_does_not_stop_a_neighbour…` missed 60% once, at a load of 200 and with half its usual processor time. Three runs by hand missed nothing, and no other cause was found.
`open/U3-long-cut-with-no-claim` and `repairs_leave_the_time_…` are very near their limits.
