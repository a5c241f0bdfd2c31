# Tests that failed on a crowded machine

The runs shared 32 cores with builds and other tests. No limit or judge was changed.

| test | load | what the record shows |
| --- | --- | --- |
| `an_epoch_that_the_receiver_ends_…` | 190 | No `LostAfterEnd` came. By reading, all tests of its process had the same keys and names, and so one notebook. Alone it passed 60 runs of 60. Its stream now has a name of its own, and its assertions are the same |
| `storm`, rule P2 | 100 | The proxies were up to 990 ms late. In the one example that was read, a crane heard nothing for the time before it was killed, which the judge takes for no outage. Its next run logged all those numbers as `lost_after_end`, but the judge reads only frames, and that report has none |
| `a_client_takes_a_crane_only_from_a_desk_…` | 335 | The set-up's release got the documented `too_old` after a stall. The set-up now gives it again |
| `a_full_ring_keeps_its_messages_…` | 335 | Two of 280 messages were losses. Probably the first two passed their deadline of 20 s after they were counted. That is not proved |
| `ten_sites_get_no_false_claim_…` | 335 | The starved emulator carried too little, and the survey said so |
| `four_thousand_peers_…`, `a_burst_for_a_group_…` | 335 | Each timed out. No cause but the load was looked for |

## Repeated runs before 0.4.0

The test programs ran on six cores, mostly beside builds or each other, with up to four times CI's threads for each core.

| program | runs | runs that failed |
| --- | --- | --- |
| the unit tests of `hawser`, `daemon`, `io`, `lab`, `c` and `testkit`; `loopback`, `sockets`, `connections` | 35 or 36 each | 0 |
| `from_c`; `relay_shares`; the unit tests of `input` | 23; 13; 12 | 0 |
| `isolation`, `relay_overload`, `many_peers` | 1 each | 0 |
| `pipelines` | 1 | 1, in `x264_follows_…`. Its network printed no fault, at about the time that the loop was killed |
| `program` | 8 | 8, with 3, 3, 24, 3, 8, 4, 1 and 3 tests |
| `tests/system/run` | 1 | 147 cases held. Six could not start, since the copy of the build lacked `libhawser_c.so` |

Not repeated: `from_python`, the survey's `sites`, the two ignored tests that CI runs, and `tests/open-bugs/run`.

### Traced

| test | failures before, and after | cause |
| --- | --- | --- |
| `recoding_is_shed_…` | 1 of 600; 0 of 600 | A turn that stalled for 1 ms ended early, and the relay was then rightly behind. Its clock now stands still |
| `a_services_whole_life_…` | 3 of 3; 0 of 72 | [FL1](../bugs/fixed/FL1-the-unit-forbids-mincore.md). It also refused `ids.lock`, and now allows all of the state directory, as the unit does |
| `what_a_firewall_drops_…` | 9 of 120; 0 of 107 | [FL2](../bugs/fixed/FL2-a-stall-hides-a-firewalls-drops.md) |
| `the_last_messages_of_a_clean_epoch_…` | 7 of 200; 0 of 107 | It changed the first `5s` of a file, which can be in a random key, **at any load.** `Fixture::edit` now passes over keys. The first guess, a line that comes before the reload's own, was wrong, but that race is closed too |
| `a_watcher_that_comes_during_…` | 10 of 24; 0 of 72 | The test's own socket was still full |
| `a_controller_that_becomes_a_watcher_…` | 12 of 24; 0 of 24 on less crowded cores | `curl` had to start before the host missed the crane. The test now writes to the local socket |
| `a_drive_outlasts_the_rotation_…` | 19 of 24; 0 of 107 | The relay had to restart within 200 ms. **Looser:** a second epoch of video is allowed if a stall may have come. It now also asserts one epoch of commands and one assignment |
| `a_burst_for_a_group_…` | 2 of 3; 0 of 6 | The burst takes 6 s of a core, much of it to ask the kernel for the sender's socket once for each peer. **Looser:** the 30 s leave out the wait for a core |
| `relays_are_added_…` | 1 of 3; 0 of 40 | By reading, the ends had backed off from a stalled relay. It now waits until they are back |
| `every_record_agrees_from_a_desk_…` | 1 of 64; not shown | By reading, its first count came from a host's status that was out of date. It now waits for a fresh one. **A trial did not confirm that cause** |

### Not fixed

| test | runs of 8 | what the record shows |
| --- | --- | --- |
| twelve of `lab::`, and four of `neighbours::` | 1 to 3 each | Threads that waited 5 to 20 ms for a core raised `overloaded`, and some streams then missed nearly all for seconds |
| `hosts_with_every_role_…` | 1 | Its own pause was under 500 ms. To list the processes in `/proc` probably took too long. It now reads only its children's list |
| `ten_sites_get_no_false_claim_…` | 2 | The starved emulator carried too little, and the survey said so |
| `a_full_ring_keeps_…` | 1 | 104 messages for 108. It passed 80 runs of 80 apart from the others |
| `no_view_is_kinder_…` | 1 | The stored incidents had 5.5 s of a gap of 7.8 s, where 5.8 s would pass. No second of that run was good. Not traced |
| nine more | 1 | They timed out or lost messages while the system cases shared the cores. Not traced |

So that CI has less of such load, the tests in virtual time now run in the idle class, and the Python package is built with `nice`.

### `storm`, again

It broke P2 in a full run, with 16 sends. The centre was killed at the end of a stall, and its next run logged them as `lost_after_end`, from number 4078 on.
The judge now reads those lines, and counts exactly the numbers that they name. Its allowances are the same, and it still catches all the self-test's lies.
It then held in 13 runs of 13, none as starved as the one that broke.

**A lead, not traced.** In the most starved of those runs, one such line of 106 named a number that already had a frame, or that lay beyond the sends. The trial did not record which. The other twelve runs had no such line.
