# Tests that fail by chance

*With stops*, a test's processes stand still for 20 to 300 ms about once a second. A stop of the test's own process can interrupt its reads, which a machine's stall does not, so some runs stopped *only services*.
All runs had seven of 32 busy cores. No full CI has run on an idle machine since these changes.

## What CI does about it

- Tests in real time begin when the compilers and the tests in virtual time have ended. Each of those starts as soon as it is built.
- Each system case gets the cores that it needs: 4 for eight cranes, which keep 3.2 busy, and 8 for a large one. All large cases used to pin their centres to the same core.
  By the cases' lengths, they now take 272 s on 32 cores in place of 217.
- A test may excuse only what a measured standstill can have cost. `hawser_testkit::Standstills` measures them.
- The open bugs' scripts fail CI only if a rig is broken, or a bug that no timing decides has gone.

## Traced

No fault of the product was behind these.

| test | failures of runs | cause | what it does now |
| --- | --- | --- | --- |
| `what_waits_for_a_slow_pipeline…`, in CI | 7 of about 700 set-ups on starved cores, and none of 1,960 others | The first message missed its 500 ms, and `hawsersrc` posted that loss. The set-up waited only for the buffer. What held it up in CI is not known | The set-up begins anew after a loss that has taken a whole deadline. GStreamer lists its plugins once, and not for 30 tests at a time |
| four `…costs_no_buffers` and their kin | 2 of 8, with stops | A stall of 500 ms rightly costs a buffer | One loss for each such standstill |
| nine of `tunnel::control` | 2 of 12, with stops | The server's reset is one message with a deadline of 200 ms | Once the crane has counted a loss, the server writes to learn of the reset |
| `no_client_gets_a_cookie…` | 1 of 5, with stops | Its firewall lets only the first answer through | That answer has 30 s |
| three of `lab::verdict` | 4 of 12, with stops | Most misses were of true stalls | It leaves out what those can have struck |
| `ends_whose_monotonic_clocks…` | 1 of 4, with stops | A true `overloaded` alarm | It needs one run with no alarm, and no other alarm in any |
| `a_desk_that_comes_from_another_crane…` | 2 of 6, with stops | Pictures of a stall are named late | Only so many may be |
| `a_release_beats_an_earlier_assignment…` | 4 of 12, with stops | After a stall the release is refused as `too_old` | It plays that round again, only after a standstill |
| `of_two_takes_if_free…` | 1 of 4, with stops | A release with no date is refused after a stall, as the manual says | It dates the release |

Two excuses had no bound, and now have one. P24's late end of an epoch is bounded by the rig's stalls and its ends' waits for a core, and `self-test` plants lies for it. A `deadline_missed` is bounded by the standstills, plus 500 ms for each.

## Runs

| at | tests | runs of each | failed |
| --- | --- | --- | --- |
| bffc3c7e, with stops | the 49 newest of `program` | 17 | none |
| the same, 14 at a time | 908 of `program` | 1 | 14, with no output kept. In 3 to 11 more runs, they failed only by interrupted reads, or as in these tables |
| the same | 316 of nine other programs | 2 | none |
| the same | 28 of `lab::` and `neighbours::` | 4 | five |
| with the fixes, with stops | 33 of `pipelines` | 6 | none |
| the same | the five that accept `deadline_missed` | 8 | none |
| the same, only services | 56 of outcomes, counts and delays | 6 | two |
| the same, with the new order of commands | 271 of the API, desks and hand-overs | 4 | two |
| the same | each test of the table above, once changed | 5 or more | none |
| no stops | 57 system cases, among them all that pin a centre | 1 | `desks-faults-direct` |

## Not ended

| test | where it fails | what is known |
| --- | --- | --- |
| `modbus_and_a_camera_work_on_both_routes…` | 8 of 30 with stops, and 2 of 28 at bffc3c7e | The product is at fault: [CI6](../bugs/fixed/CI6-a-relays-stall-costs-a-long-deadline-messages.md) |
| `incidents::random` | beside other load | It had 92.9% right there, and 97.6% on idle cores, where it needs 95%. That run had one wrong cause, and four would fail it |
| `a_spare_on_another_host…` | 1 of 4, at a load of 250 with stops | Only 7% were in time, so two streams never counted as resumed |
| `neighbours::`, `many_peers`, [XT3](../bugs/fixed/XT3-a-burst-of-broadcasts-holds-up-a-tunnel.md) | crowded cores, in earlier runs | They ask for a share in time. They are unchanged |
| `a_driver_keeps_its_epochs…`, `the_commands_reach_another_host…` | a load of 300, with stops, in earlier runs | They did not fail again, and are not traced |
| `the_misses_of_a_stall_of_the_machine_are_struck` | 2 of 8, with stops | It sends such signals itself, and takes a stopped relay for the start of the traffic |
| `interruptions::`, `a_command_finds_a_console_that…` | with stops | A child under `strace` can stay stopped |

The system cases were not played with stops.

## In the last full runs

| test | what happened |
| --- | --- |
| `a_relay_keeps_nothing_for_an_initial…` | Its relay could not bind the port that the test had just closed. A child that another test starts holds a copy of each socket until its `exec`, which is the likely cause. The test now waits until the port is free |
| `an_assignment_that_has_waited_at_a_paused_host…` | It failed once, outside CI: the paused host answered all three commands. Probably something else woke it, as the kernel does with an orphaned process group. That is not proved |

## The desks' system cases

CI failed once in `desks-faults-direct`. So that family was played in a loop on crowded cores, with its own seeds and fresh ones, and with variants that have two cranes and five times the messages.

| build | runs | broke |
| --- | --- | --- |
| 564436ad, the case as it is | 15 | none |
| 564436ad, the variants | 17 | 4, all with only kills and stops: [CI8](../bugs/fixed/CI8-a-watcher-misses-pictures-as-a-drive-begins.md) |
| with that fix, both and `desks-orders-` | 120 | 1: [CI9](../bugs/fixed/CI9-an-earlier-take-follows-a-release-of-a-released-crane.md) |
| with both fixes | 69 | none |

More messages found in two minutes what the case itself had not in ten. On cores that a compiler shared, both `desks-orders-direct-` cases once could not be played, since a desk got no crane.
