# The promises that no real process played

A review of c538f867 (a model) listed 156 promises. No real process played 29 of them. It also named promises that the manual had dropped, and twelve contradictions. This is their state on 2027-01-09.

## The 29 promises

A name with no crate is in `crates/hawser-cli/tests/program`. *Loopback* is `crates/hawser-daemon/tests/loopback`: real sockets, threads and clocks, in one process. *Sim* is `crates/hawser-sim/tests`, mostly under `adversity`.
Real processes show safety and progress. They cannot show a rate or a delay on a busy machine, so those are left to virtual time.
The assertions of the real tests were read, except where a row says *by name*. The last column was matched by name.

| | promise | on real processes | not played there, and where it is |
| --- | --- | --- | --- |
| P35 | an overloaded relay keeps some connections whole | none | A real relay's capacity moves with the machine's load. `hawser-lab/tests/relay_overload` |
| P38 | memory is bounded | `memory::an_idle_relay_does_not_keep_growing`; `rings::faults::a_send_to_a_stopped_service_…` | A busy centre needs a soak, and a slow leak is not ruled out (Z17). Sim `a_flood_from_a_hundred_thousand_addresses_makes_nothing_grow` |
| P44 | a standby cannot read or send as another, and gets a sixteenth | none | The unchanged program does not misbehave. Sim `consoles/share_of_the_hop.rs` has the share. **No test was found that tries to read or send as another console** |
| P51 | P1, P2, P5 and P12 in Rust, C and Python | `rings::faults::a_reader_that_was_stopped_…`; by name, `accounts::every_record_agrees_in_…` and `hawser-c/tests/edges.cpp` | |
| P52 | a send never blocks, and a failed one has no number | `rings::faults::a_send_to_a_stopped_service_…`; loopback `a_send_with_no_epoch_fails_visibly` | The next number: `hawser`'s `a_send_that_is_not_taken_says_why_and_uses_no_number` |
| P53 | a change of one stream disturbs no other | `hawser/tests/connections.rs`: `a_stream_is_added_and_removed_…`, `a_reload_touches_only_…` | No test was found for the 0.5 s of a close |
| P54 | a cancelled `recv_async` loses nothing | by name, loopback `a_task_that_keeps_cancelling_its_wait_misses_no_number` | `Skipped` needs hundreds of unread epochs: `hawser`'s `epochs_beyond_the_bound_go_whole_and_are_counted` |
| P55 | the C boundary | by name, `hawser-c`'s `misuse_lateness_and_closing_are_all_reported` | No known input panics. The unit tests in `hawser-c/src` have panics, and older and newer structures |
| P56 | GStreamer | `pipelines.rs`: `x264_follows_the_radios_and_every_loss_is_a_discontinuity`, `what_waits_for_a_slow_pipeline_is_lost_and_not_late` | That the sink never blocks rests on P52 |
| P58 | an outsider cannot inject, use or amplify | **new:** `outsiders::a_recording_from_another_address_…` | Floods, memory and tokens: sim `outsiders.rs` |
| P59 | a lying relay | none | The unchanged relay does not lie. Sim `liars/` |
| P61 | a peer cannot crash this end, or open a stream | by name, `neighbours::` and `a_stream_that_the_peer_lacks_is_refused_…` | False frames need a changed peer: `hawser-fuzz` |
| P74 | a repeated nonce | none | It needs a snapshot of a process's memory, and no record shows that nothing was revealed. [The argument](../decisions/repeated-nonces.md) |
| P75 | a move between threads loses nothing | loopback `gateways_move_to_another_thread_and_account_for_every_number` | That counts a numbered loss as good. `hawser-worker`'s `a_move_loses_nothing_in_either_direction`. A2 is open |
| P76 | P1 to P5 with hop receipts | **new:** `spending::a_stream_with_hop_receipts_stays_safe_…` | P3 and skipping: sim `hop_receipts.rs` |
| P77 | false receipts | none | As P59. Sim `liars/hop_receipts.rs` |
| P83 | a sick relay is left and named | none | A busy machine adds 20 ms to every relay. Loss could be played, but there was no time. Sim `a_sick_relay_is_left_within_two_seconds_and_an_alarm_names_it`. Z31 is open |
| P105 | three settings use no hop receipts | **new:** `spending::no_hop_receipts_come_…`. P76's test has the same links, and gets receipts | |
| P108, P109 | a metered path rests, and is counted | **new:** `spending::a_path_that_the_peer_calls_metered_…` | P3: sim `a_metered_path_is_nearly_idle_until_a_cut_needs_it` |
| P110 | a stream within its target survives a cut | P161's test has the flag | It is a rate. Sim `target_rate.rs`. **A silent stream's flag goes stale (UP1)** |
| P111 | a busy thread gives connections away | `supervisor::nothing_moves_between_threads_unless_…` has only the switch; loopback `a_peer_that_listens_stays_…` | It is now off by default (A2). A test cannot count on half a core. The unit tests of `hawser/src/runtime/balance.rs` |
| P122 | a downgrade keeps each release, and needs a take | `handover_disks::a_downgrade_and_a_second_upgrade_…`; `stored_files::running_cranes_keep_…` | They check the files, and imitate 0.2. Neither runs it. VB10 and TC10 are known issues |
| P123 | both sides log `wrong_version` | **new:** `outsiders::both_sides_of_a_hop_between_two_versions_say_so` | A proxy changes the version. A direct hop is not played |
| P133 | a list shows another's take | `api::control::a_client_moves_a_crane_between_centres_…` | No test was found for the 250 ms |
| P152 | the log's limit is fair and exact | **new:** `log_limit::` | Merged losses, and the shared budget: the unit tests of `hawser-daemon/src/log` |
| P160 | a `budget` holds | **new:** `spending::a_stream_that_needs_more_repairs_…`, in symbols | In bytes: sim `a_budget_is_kept_through_cuts_and_fades` |
| P161 | `feedback` | **new:** `spending::with_feedback_…` | Its first form had a silent application, and failed. That is now the expected failure of [UP1](../bugs/fixed/UP1-silent-stream-repeats-an-old-target.md) |

## Dropped or weakened between a4f87b33 and c538f867

| | what had gone | now |
| --- | --- | --- |
| P2 | `late` within 50 ms of waking | Put back in clocks. The gateway looks every 50 ms |
| P2 | `late` only for late messages | Stays. A safe design needs it: a delivery that no echo can check must not count as good (N17, a limit) |
| P11 | a tenth of a path for light streams | Put back in configuration. It is `LIGHT_PART` |
| P27, P37 | a relay costs no more than its cut; a peer delays others by 1 ms at most | Security has both again, and names the bugs that break them: K12, Z27, X5, O5, O6, D12 |
| P44, P58 | a standby's sixteenth; an outsider cannot use a relay | Put back in security |
| P28 | a drain misses no deadline | Put back in operations. `relay-upgrade` judges it, and held, but missed 0.24% beside a build, in [the check of 0.3.0](../runs/promise-checks.md) |
| P64 | nor does a rotation of secrets | Not put back. The sentence was a measurement, and `operating_a_pool_costs_no_deadline` needs a quiet machine to repeat it. The promise stands, unchecked |
| P34 | one stall, however long, pauses no stream | Does not hold: D11. `tests/system` still has the promise as it was |
| P40 | a take is on both disks | Stays. [A disk cannot show that its grant is still true](../decisions/only-a-take-gives-control.md) |
| P40 | 3 s for any number of cranes | Does not hold: a large take goes in batches, and dead cranes slow it (Z39) |
| P42 | a takeover within 0.6 s | The half second after an outage stays, or a crane's own outage would displace a live controller. The 10 s of a rush are Z37 |
| P43 | a booted crane returns to its console | Stays, as for P40's disks |
| P43 | 500 ms after a restart | Put back in handover. O10 and Z37 are the slow cases |
| P45, P46 | a cut needs no reconnection; a false source is counted | Put back in tunnel. `tunnel::protocols::` and `tunnel::one_device_serves_many_cranes_…` play them |
| P48 | TCP outlives a hand-over | Stays, with `keep_tcp` to choose otherwise. [TCP would repeat an old write](../decisions/writes-without-control.md) |
| P50 | 100 new two-way clients a second | Stays at 34 by default, and `max_clients` raises it. A client keeps its place for two minutes, so that none loses a reply to a newer one |
| P102, P136 | `fleet.key` is synced first; a killed run is listed again | Put back in configuration. `setup::a_key_and_its_name_are_on_the_disk_…` and `fleet::the_next_run_lists_…` play them |
| P152 | a limit on lines for each stream | Each has its own again for epochs and controllers. The shared one stays, since it bounds the log of a host with thousands of streams |
| P155 | `systemctl start` returns with the sockets open | Put back in operations. An address that the host lacks is opened when it comes, so that one dead modem stops no crane |

## The twelve contradictions

| | about | now |
| --- | --- | --- |
| 1 to 3 | hidden pauses, old writes, old disks | The changelog's three absolute claims are in its section on c538f867, and were too strong: see CL4, Z6 and Z40. Clocks, tunnel and limits give the exceptions. Architecture now says "no restart of a process" |
| 4 | bytes | Concepts has the exception for RTP |
| 5 | frames | A dropped fragment has the frame of a loss, and the row has left limits |
| 6 | reloads | Runtime points to operations, which lists `importance` |
| 7 | the header | `HAWSER_LATE` has both meanings. `hawser_release` now says what `Peer::release` says, with no disk |
| 8 | settings in code | Neither claims every key, and library names those that need a file |
| 9 | moving a crane | Operations has the exception for an own key |
| 10 | the disk | Handover lists what is stored of control, and architecture points there |
| 11 | times | Both say 25 s, and both 170 ms |
| 12 | pointers | Gstreamer no longer points to the README, and P92 says that RTP is not played |
