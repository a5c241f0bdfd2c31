# The known issues of 0.2.0, with each figure's commit and each test

This is the list as released at a4f87b33. [The manual](../../docs/limits.md) has today's.

## Who controls a crane

- **H2.** A crane with an old or empty disk can obey an old console, if every console that knew better has been restored from an old disk too, or if all their disks are empty. Give a `take` after you restore several machines. Test: `no_take_is_undone_if_every_disk_is_old`.
  The process of a crane that another has stood in for, with its own disk, obeys its old controller until it hears a console that knows better. Stop a crane's process when you replace it. Test: `a_crane_that_is_behind_does_not_obey_a_console_that_is_behind_too`.
- **H1.** If a crane loses power during a take that fails, and a console that has no saved term restarts before the crane is back, the old controller does not get the crane back. The crane raises `controller_unknown`, as after any boot beside such a console. Take it again, and give each console a `state_directory`. Test: `a_take_that_has_failed_does_not_release_a_crane_if_a_console_with_no_disk_restarts`.
- **T15.** If two responders have ever run together with one key, one name for their peers and one state directory, a crane that goes back to an earlier `id` obeys that id's last controller. With no list of consoles, such a crane is also released at its restart if another in that directory is. Give each responder its own `state_directory`. Tests: `an_earlier_id_undoes_no_take_although_a_twin_has_run`, `a_twins_release_does_not_release_a_crane_with_no_list_at_its_restart`.

## Wrong answers, and messages with no number

- **N11.** If a hypervisor hides a pause of the receiver, messages can be silently late. Do not pause or migrate an end that moves a crane. It happens where the samples cannot tell the pause from ordinary delay:
  - A blackout or a new session follows it.
  - The sender pauses too, before a report of it has got there. That takes the delay back and up to 20 ms. It takes up to a round trip and 60 ms if packets are lost, the relay is overloaded, or the pause is under 2 ms or within the jitter. In a cut of the only path, it takes as long as the cut.
  - The best path is cut, and the next one's way back becomes quicker within a second.
  - The forward delay grows within two heartbeats of it, or jitter covers it. That much of the pause is hidden. If the delay stays, so does the error, less 0.2 ms a second.

  Tests: `a_hidden_pause_and_then_a_blackout_make_nothing_silently_late`, `a_pause_of_the_sender_before_any_report_has_reached_it_makes_nothing_silently_late`, `a_watched_path_whose_way_back_drains_just_after_a_pause_makes_nothing_silently_late`, `a_route_that_grows_in_the_instant_of_a_pause_makes_nothing_silently_late`.
- **N16.** A `min_delay` or `clock_error` that is false makes messages silently late by as much, as long as the samples also fit a true one: no round trip exposes it, or only a rare one that looks like a pause. Never overstate them. Tests: `a_false_min_delay_that_no_round_trip_exposes_makes_nothing_silently_late`, `a_false_clock_error_that_no_round_trip_exposes_makes_nothing_silently_late`.
- **N1.** A `valid_until` is on `CLOCK_MONOTONIC`, so one that an application keeps while its host is suspended does not run out. In Rust, C and Python ask the message's expiry instead. Behind a gateway a `late` frame follows, but only after the message, so watch for a suspension. That frame also names messages that were used in time, and the first `send_at` after waking may lose its message. Tests: `a_time_that_an_application_keeps_through_a_suspension_has_passed`, `a_frame_that_waited_through_a_suspension_is_named_before_it_is_read`, `a_frame_that_was_used_before_a_suspension_is_not_named`, `a_time_from_just_after_a_suspension_is_not_made_older_by_it`.
- **O2.** A two-way reply can reach another client if it comes over two minutes late, or if the forwarding end's state directory was lost without a boot, as in a new container with no volume, or was restored from a copy. Keep that directory on a disk, and let clients check that a reply is theirs. Tests: `a_reply_finds_its_port_unused_however_late_it_is`, `a_start_that_has_lost_all_its_files_without_a_boot_uses_no_old_port`.
- **T12.** If a forwarding end stops, another one on its host can get its late two-way replies for two minutes, unless both have one user and one `RuntimeDirectory` or `/dev/shm`, as the packaged units do. So it can if the first has forgotten more than 512 clients within two minutes, or more than an eighth of its limit on open files. Test: `an_endpoint_with_another_table_uses_no_port_of_one_that_has_stopped`.
- **T21.** If a host that did not answer ARP comes back just as the kernel gives up, and something else sends to it too, the first 10 ms of a stream's messages in that wait get no `lost` line. They are named as late if their deadline has passed. Give that host a permanent neighbour entry. Test: `a_message_that_was_dropped_just_before_its_host_came_back_is_named`.
  If an epoch ends within the first 10 ms of a wait for ARP, its last commands can arrive 2 s late with no line (at 437369a4). The same entry avoids that. Test: `a_message_that_begins_to_wait_just_before_its_epoch_ends_is_named`.
  If a burst in those 10 ms overflows the kernel's queue, and the host answers before the deadline, what was dropped gets no line: up to 54 of 200 messages of 1,200 bytes (at 437369a4). The same entry avoids that. Test: `what_overflows_the_kernels_queue_is_named_though_the_host_answers_in_time`.
  On an IPv4 route with an IPv6 next hop, no wait is seen at all, and 2 s of commands can arrive late with no line (at 437369a4). Use an IPv4 next hop. Test: `a_wait_for_the_ipv6_router_of_an_ipv4_route_is_seen`.
  A host that needs over 10 ms to answer ARP costs numbered losses until it has answered, though they had time left. The same entry avoids that. Test: `a_host_that_is_slow_to_answer_costs_no_message_that_has_time_left`.
- **T30.** If an end dies, stops or is reloaded while its peer cannot be reached, the epoch's last messages get no number, also if the sender logs a clean end. The receiver's end is then not clean: take all from its `next` on as lost. Test: `messages_get_numbers_although_their_sender_stops_in_a_blackout`.
- **O1.** If a receive stream's `gateway` or a two-way `forward_to` is on another host and nothing listens there, few of its messages get a `lost` line, since that host limits its ICMP errors. The alarm `no_listener` is raised. Run the application on the endpoint's host, or use frames. Test: `with_nothing_listening_on_another_host_each_message_is_a_numbered_loss`.
- **T23.** A two-way entry keeps 256 clients. The server's replies to one that it has forgotten are discarded with no `lost` line. Give more clients than that more entries. Test: `a_reply_to_the_idlest_of_257_clients_has_a_number`.
- **N17.** A queue that drains on the way forward while one forms or stands on the way back, and a badly overloaded host, look like a hidden pause. Messages near their deadline are then reported as `late`, or lost, though they were on time. Set `clock_error`. Test: `a_queue_that_moves_to_the_way_back_makes_no_message_be_named_as_late`.
- **T31.** If a link holds its datagrams and then drains at its own rate, and the stream fills a fifth of it or more, a steady latency releases messages early by nearly the whole hold. A few can be lost (at b9b5232e). Set `clock_error`. Test: `a_held_link_that_drains_at_its_own_rate_releases_no_message_early`.
- **T34.** A console process that the crane has refused in favour of another keeps the obstacle `taken` while the crane is away, even after the other has stopped. If no other process runs, check the crane. Test: `a_rival_that_has_gone_is_not_blamed_while_the_crane_is_away`.

## Security

- **O8.** A process that is restored from a snapshot of its memory, or cloned, uses nonces again, because nothing in that memory shows it. Restart Hawser after a restore, before it reaches the network.
  Test: `a_process_that_is_restored_from_a_snapshot_uses_no_nonce_again`.
- **X5.** A relay that sends costly but true equations is not quarantined, and can overload a receiving thread that is over about 85% busy with that path cut, since its datagrams must be read (at eecd34b). Leave threads a quarter of their time. Test: `true_equations_are_no_worse_than_a_cut_on_a_nearly_full_thread`.
- **O5.** Hostile cranes that together fill a thread delay their neighbours by over 1 ms, and get their streams of low priority paused. On a thread that is nearly full anyway, a false claim of high priority can displace normal streams too. Give each token no more `rate` than it needs, and put cranes that you trust less on other threads. Tests: `cranes_that_fill_a_thread_delay_a_neighbour_by_at_most_1_ms`, `cranes_that_fill_a_thread_do_not_stop_a_neighbour_of_low_priority`.
- **O6.** If thousands of cranes on an overloaded thread die together while their consoles send, a live one can lose messages for half a second, and can then be delayed by over 1 ms (at 6e9d903). Use more `threads`. Test: `dead_cranes_cost_a_live_one_no_message_before_they_are_found_dead`.
- **X1.** A path that drops long datagrams is left out for up to 4 s after it is found, and for up to 9 s after an overload. One under 1,000 bytes always is, beside two others. A cut of the wider paths then loses about 90 ms (at 236b952). While it is in use, the other paths and their relays carry two or three times the packets, which somebody on it can bring about. Set the path's true `mtu`. Test: `a_cut_costs_nothing_while_a_narrow_path_is_left_out`.
- **X2.** Over IPv6, somebody who sees a path's datagrams can pose as a narrow router. That path is then fragmented, which costs its thread time that the other paths may need. A thread that runs 80% of the time stops that beyond 10,000 datagrams a second, but one that shares its core does not. Behind a true narrow router, such a thread loses that path's long datagrams for about 0.4 s (at 0c579d2). Use IPv4, or an `mtu` of 1280. Test: `somebody_on_an_ipv6_path_cannot_make_it_fragment`.
- **O8.** An outsider who sees an end's first Initial, and whose copy arrives first, is on that path for as long as it passes nearly everything on in time: nothing can tell it from a NAT. One with eight addresses can cut the path. Keep the
  paths on separate networks. Test: `a_racer_that_passes_everything_on_is_not_on_the_path`.
- **O8.** An outsider whose copy of that Initial came second gets the path if the true one keeps losing over a fifth of its datagrams, or is too late for every stream. It loses the path again when it does as badly.
  Test: `a_storm_does_not_give_the_path_to_whoever_has_lost_the_race`.
- **O8.** An outsider who sees a path's datagrams has that path while the true answers to a renewal are lost, from 60 ms on. It keeps the path if that lasts for 5 s or comes again within 5 s, or if it is there when an end's port changes.
  As above, it must then pass most datagrams on. Keep the paths on separate networks. Test: `a_burst_that_takes_the_true_answers_does_not_give_the_path_to_a_racer`.
- **O8.** The thief of a token can cut that path until the token expires, because a relay knows an end only by its token. Give tokens a short life, and rotate the pool's secret after a theft. Test: `the_thief_of_a_token_cannot_cut_its_path`.
- **X4.** On one path of 128 kbit/s, a take or the crane's restart needs up to 1.4 s (at b13252b). Give the path at least 250 kbit/s. Test: `a_take_and_a_restart_need_at_most_500_ms_at_128_kbit`.

## A host that stalls or is overloaded

- **D1.** While a receiver stalls, its senders cannot tell that from a cut, and send up to a tenth more on average. A thread that is 90% busy can then miss messages for up to 200 ms after a stall. On real processes, one that was 70% busy missed from 0.004 to 0.8% beyond its stalls (at c466560). On slow cores of a busy machine, ones that used about 80% of their core missed 20 to 49% of their video, raised `overloaded`, and kept a crane paused for up to 10 s (at 437369a). Leave threads half of their time. Tests: `a_receivers_short_stalls_add_nothing_to_what_its_senders_send`, `a_nearly_full_receiver_misses_nothing_that_is_sent_after_a_stall`.
  If one socket overflows in a stall, the losses of the thread's other paths are hidden for that moment too, so they get too few repairs. Test: `one_sockets_overflow_hides_no_loss_of_another_path`.
  A receiver that cannot keep up sheds packets after 10 to 50 ms, even if their deadline is much longer. No test shows it: its losses have not been told apart from those of a pause or a full socket.
- **D3.** In the first second of an overload, a sender reports some losses late if it has only a small share of a slow core. On a shared core it can miss commands too, for as long as that lasts: 5 to 54%, with 48 cranes on a quarter of a slow one. Reports then took up to 360 ms, and uploads still missed up to 44% over 2 s after the overload (at 437369a). It may keep no video whole that needs over a third of its path, and on such a core none at all. If it has too little of its core even for its control packets, it loses everything. A sender that is 95% busy reports a few losses late after a stall of 100 ms. Give it cores of its own, and room. Tests: the three that begin with `a_sender_with_a_quarter_of_its_core`, `a_sender_that_loses_most_of_its_core_reports_the_first_losses_in_time`, `a_command_that_comes_during_a_late_turn_does_not_wait_for_the_next`, and `a_nearly_full_sender_reports_the_losses_of_a_long_stall_in_time`.
- **O9.** If merely to read its datagrams takes a receiver more than its core, as at four times its capacity, it loses urgent commands too until its pauses act, in about 0.3 s. With the quickest path cut, twice its capacity is enough. If its core's speed varies, it can have a second with no whole stream, and an urgent stream has missed up to 0.9% around a restart or a take (at c466560); no test shows that. A load that only just fitted before an overload can keep a stream or two paused after it. Size it for its peak. Test: `a_receiver_keeps_the_commands_from_the_start_of_a_fourfold_overload`.
- **T29.** If an overloaded end has one peer, and all its load has one priority, it keeps no stream whole. Give the streams that matter a higher `priority`. Test: `an_overloaded_sender_with_one_peer_keeps_a_stream_whole`.
- **O12.** **4,000 cranes were run once, and missed 1.7%**, where 0.1% is allowed (at 03499c7). The 200 virtual machines often stalled. Nothing was wrong or silently late. 400 cranes missed 0.03%, with 12 losses reported late (at f9bbffd): see scale. No test on one machine can show it, because the run needs about 350 cores.
- **D10.** After a long stall, a thread that its idle peers nearly fill first reads all that they have sent meanwhile. With 400 of them on a slow or shared core, streams resume after 1.3 to 2.3 s, and losses are reported up to 1.4 s late. On half of a slow core, those peers cost the live streams 58 to 84% even with no stall (at 437369a). Many slow streams with long deadlines may delay commands on a starved thread. Give a centre its own cores, and more `threads`. Test: `a_thread_with_many_idle_peers_resumes_within_500_ms_of_a_stall`.
  With about 3,000 at a `keep_alive` of 100 ms, a stall of 200 ms costs 1.5 s, and their start 4 s (at 33d5c22). Tests: `a_thread_that_its_idle_peers_nearly_fill_resumes_within_500_ms_of_a_short_stall`, `a_thread_that_its_idle_peers_nearly_fill_delivers_within_2_s_of_their_start`.
  While a thread with a hundred connections or so is full, both ends of an idle one say `link_down` up to 400 ms late. With no relay, a listener's restart then takes as much longer. Test: `a_crowded_thread_finds_a_dead_idle_peer_within_the_configured_keep_alive`.
- **D12.** On a thread that has about a fifth of its core, a hostile peer's flood of short repairs still costs a neighbour messages: 7% on average, and half or more in 1 run of 73 (at 779d162). Give a centre its own cores. Test: `wide_repairs_cost_a_neighbour_nothing_on_a_fifth_of_a_core`.
- **T32.** A receiver with one peer that is stopped for 70 ms of each 100, as under a CPU quota, misses a quarter of its messages with no `overloaded` alarm within a second (at e350ec1). A sender under such a quota missed 54%, also with no alarm (at 68912aa6). Watch the losses too. Test: `a_starved_receiver_with_one_peer_raises_the_alarm_within_a_second`.
  A receiver that shares its core with three busy programs missed 24 to 63% for 8 s with no alarm at all, also with a second peer that was absent (at b9b5232e). Give it a core of its own. No test shows that: the simulator raised the alarm in each case that was tried and missed over 1%.
- **O13.** When six cranes wake from a pause of 3 s on the cores of their centre, they can keep it from running, and two others lose up to 70 ms of their messages (at 979abf9). Give a centre its own cores. No test shows it: it does not happen in virtual time.
- **T12.** When a two-way peer with thousands of clients stops, the forwarding end's thread stalls: for about 50 ms with 3,072. On a busy host, other peers on that thread can lose some tens of messages. Give such a peer its own endpoint. No test shows it: by reading, the kernel spends that time closing sockets, which does not happen in virtual time.
- **D11.** After one stall of a second, a receiver of 200 slow streams took almost another second to resume them all (at f3b750c). No test shows it: it no longer happens in virtual time.

## Resuming, and late reports

- **S8.** If the only working path suddenly falls to under about half of what is sent on it, losses are reported late until what was already sent has drained. So they can be when traffic first reaches a path with far less than its `rate`, or with no `rate`. The limit on that queue costs a radio that dips once a second a few more messages. Set its true `rate`. Tests: `open/S8-*`.
- **S7.** On a link with a queue of under 10 ms and far less than its `rate`, or with no `rate`, the first long messages are lost, and video can miss several percent or more (at 5576100). Set the true `rate`. Tests: `open/S7-*`.
- **S15.** With no `rate`, a bulk stream floods a link until its capacity is measured. That costs commands of high priority up to about 0.3 s, and on a deep queue losses are then reported late (at 5576100). Give each path its true `rate`. Tests: `open/S15-*`.
- **S9.** If the only working path carries under about 0.3 Mbit/s, some losses can be reported late, most often under 0.12 (at 5576100). Give every path more. Tests: `open/S9-*`.
- **S23.** If a listener, or the only working relay, returns after over half a second and the first handshake meets a burst of 20 lost packets, resuming can take 1.3 s. With 5G alone, 4% of such returns take over 500 ms (at 92f61d7). Keep a second path, and two relays in each pool. Tests: `open/S23-*`.
- **S21.** If a session begins with a receiver of a lower generation, and the higher one can be reached only over paths of under 2.7 Mbit/s, the sender can take 1.7 s to find it. Until then the lower one gets the stream. Stop the old receiver, or give the new one a wider path. Test: `open/S21-*`.
- **S25.** With no `rate`, if a receiver was dead for a second and its only good path has a deep queue, resuming can take 0.8 s, and 2 s with no other usable path. Give each path its true `rate`. Test: `open/S25-*`.
- **O10.** Resuming in 500 ms needs a round trip of under about 80 ms. On longer paths, a restart or a take needs more time. Give each connection one path that is that quick. Tests: `open/O10-*`.

## The 99.9% with a path cut

- **K10.** With the fibre cut, video that takes half of the radios' rate misses about 0.1% in fades of 30 ms, and up to 0.15% in fades of 40 to 60 ms (at e229953). On real processes, the worst video missed 0.96% in fades of 40 ms (at 437369a), and single runs have missed too much in shorter fades. A quicker path that flaps keeps the added repairs off. Give the radios room for two whole copies each. Test: `open/k10-*`.
- **K1.** After a cut, a slow stream misses 0.1 to 0.2% in bursts of 20 packets, where there is no room for filler: on radios of under 1 Mbit/s or that it half fills itself, in a shared cell that gives each crane less, or on a host that is short of cores (at 0e8be51). With 40 cranes on a busy host, streams of 100 a second or less missed 0.14 to 0.33%, and up to 0.83% when it stalled often (at 437369a). Leave 1 Mbit/s of each radio really free. Test: `open/k1-*`.
- **S10.** An urgent stream can fall to 99% beside others: with a `target_miss`, a queue of 3 ms, or a deadline of under 15 ms (at 979abf9). Avoid those where it shares a path with an upload. Tests: `open/S10-*`.
- **T25.** On an ordered stream, a message that `send_at` makes older than the one before it ends the wait for that one early. With every second message 20 ms old and the fibre cut, 0.9% of the fresh ones were lost (at 05f000d). Give each source its own stream, or use `delivery = "unordered"`. Test: `an_older_message_does_not_end_the_wait_for_a_fresh_one_on_an_ordered_stream`.
- **K5.** On lossy paths, video keeps its second copy before transfers of its own priority. If the paths have no room for both, the transfers lose more than an even share would cost them. Keep them below what two copies of the video leave, or follow their target rate. Test: `open/k5-*`.
  Beside a transfer as fast as itself, video has little margin in repeated cuts: on real processes it missed 0.06%, and one stream 0.13% (at 437369a). No test shows that.

## Congestion control

- **K12.** Under a `budget`, a relay that drops much can do more harm than its cut, if the other path loses over 10% or is often late: 10% missed against 4% (at 5ce3039). So can one that drops about 15%, or in bursts, or from a slow stream. Remove the budget, or take that path out. Tests: `open/k12-*`.
- **K13.** Under a `budget`, if the best path drops much again within 10 s of its return, it is left out for 1 s, then 4 s, and then 10 s. Beside a radio that loses 5% in bursts, up to 5% then miss, where brief cuts cost next to none. Remove the budget. Test: `open/k13-*`.
- **K9.** On about 2% of random networks, more is missed than with plain copies, at worst by five times or more (at 2b92335). Compare the policies with `hawser sim`. Tests: `open/k9-*`.
- **K8.** After a cut, a TCP download in a radio's queue of 30 ms costs 0.6%, and plain copies 0.3% (at 2b92335). Keep other traffic out of that queue. Tests: `open/k8-*`.
- **T33.** A relay with `recode = { all = N }` makes its path seem to lose most packets, so senders can give it up and miss deadlines. Use that setting only to size a relay. Test: `a_relay_that_recodes_everything_does_not_make_a_clean_path_seem_lossy`.
- **S19.** If a path is congested when the receiver pauses for seconds, about 25 more messages can miss in the next seconds (at 68a94f5). It was seen with no `rate`: set the true one. Test: `open/S19-*`.
- **S11.** After a restart, a path needs over two of its round trips to return. If those take seconds and the other paths are lossy, a few more messages miss meanwhile. No setting avoids it. Tests: `open/S11-*`.
- **S13.** A sender may notice a cut a few milliseconds later than it could, and at most 44 ms, because it takes the receiver for being behind (at f9645b3). No setting avoids it. Test: `a_known_arrival_beside_a_new_one_shows_no_backlog`.

## What no fix can mend

- **U1.** With the fibre cut, radios that lose 5% in fades of over 60 ms cannot carry 99.9%. Use a longer deadline, or one more path. Tests: `open/U1-*`.
- **U2.** Nor can one radio, or two that fade together, if the fades last over 9 ms. Use two radios that fade independently. Tests: `open/U2-*`.
- **U3.** Between machines, a cut of over 25 s costs up to 3% (at 979abf9), unless you give each path's `min_delay`, or synchronise the clocks. Tests: `open/U3-*`.
- **U4.** While every path or the receiver itself stands still for over 150 ms, losses get their numbers only afterwards. Act on `link_down`, and on silence. Tests: `losses_are_reported_in_time_while_every_path_stands_still`, `losses_are_reported_in_time_while_the_receiver_stands_still`.

## Promises that were weakened

The documents once promised more, and were changed after a run had failed. The program still does only this much. None has an expected failure.

- A dead peer is noticed 120 ms after its last packet has arrived over the slowest path, and not within 100 ms. One run took 154 ms (at 9e46716). An idle peer takes a `keep_alive` longer.
- A standby takes over up to one `keep_alive` later if the connection was idle. Shorten `keep_alive` if that matters.
- A `release` that was not confirmed is lost if its console's process ends. Give the command again until it succeeds.
- A `take` that meets an outage needs up to 3 s to fail, and must then be given again. The 500 ms for resuming leave that time out.
- At twice its capacity, a thread keeps only half to four fifths of what it could carry on time (at 1e84416). Size it for its peak.

## The tests

- **O11.** Seven scenario files that pass in `hawser sim` missed their limits in `hawser lab` (at 979abf9). No test shows it, because that needs real time on a quiet machine.
- Of 26,000 random scenarios, 9 failed (at 068133d), by a stall, a late report, more misses or a false alarm. They were not traced, and have no tests.

## Known limits

- **99.9% with a path cut is an average in the simulator,** for 5% loss in bursts of 20 packets or in fades of 10 ms. In fades of 15 and 20 ms it has next to no margin: 0.093 and 0.082% missed (at 9419314).
  **On real processes, single runs in fades have missed more.** Fades of 20 ms each cost 0.128% (at ceaafca). In fades of 10 ms, the worst stream missed 0.24% in a run with good timing (at 437369a), and 0.37% on a noisy host (at ceaafca).
  The instant of a cut costs a stream a few messages. Radios that fade need room well beyond the stream's rate.
- **Congestion control is young.** It keeps a slow link from collapsing, but does not yet keep 99.9% on every recorded radio, and cranes in one overloaded queue do not
  share it evenly. See the journal.
- **Dead peers still cost processor time** while messages are sent to them: see security.
- **The deadline needs processors that are really there.** A host that stalls for tens of milliseconds loses messages, by number. With trunks, a core carries about 18 cranes
  on a Xeon and 15 on an EPYC, both ends and the relays together (at 1e84416). An overloaded endpoint pauses some streams to keep the others whole, but does not always manage that.
- **"Never late" rests on stated assumptions** about the clocks and each path's minimum delay.
- Nothing has been run on a real radio or a physical network card, and the units have been checked but not run under systemd.
- It is for Linux only. On ARM64, the codec and the protocol have been tested in an emulator, and nothing has been timed.
- Network coding is subject to patent claims; get a review before you deploy it. The protocol has had no outside audit.
