# D1. A connection that a stall has deferred never catches up

Status: fixed in part

**How it showed** (at 2b92335). On a thread that is three quarters full, stalls of 30 ms cost 1.11%, though they make no message late on the fibre. Stalls of 10 ms in every 40 give 424 late loss reports.
On real processes, 32 cranes on one thread missed up to 27% with those stalls, and 16 cranes missed nothing.

**Cause.** A deferred connection gets 150 µs in a turn (`endpoint/turn.rs`), while the others may use 1.15 ms (`fair_queue.rs`). In long turns an honest one needs more.
So its queue grows without end, with its marks in it, and it is then paused as starved.

**Fix.** A deferred connection's slice is as long as any other's. While most connections are deferred, each slice also counts the age of its oldest input as the thread's wait.
Before, a turn whose slices only delivered showed no wait, and that hid a queue of 57 ms.

A stall also made the senders send more, in two ways (`connection/path/estimator.rs`):

- The long report after a stall often has one stray loss. That marked the fibre as flapping, so the radios kept the rate for a cut for two seconds: a third of the time, in the first test.
  A report must now lack over a tenth of its packets.
- While the receiver caught up, the paths went between *active* and *suspect* every few milliseconds. A report that first names a packet which had arrived before the previous report proves such a backlog.
  The next report is now expected that much later. Nothing changes on the wire.

| stalls of 30 ms in every 300 | missed | wire ratio (2.89 with no stalls) |
| --- | --- | --- |
| before | 1.1 and 1.5% | 3.7 and 3.6 |
| the slice alone | 0 | 3.7 |
| all of it | 0 and 0.02% | 3.1 |

**Tests.** `a_receivers_short_stalls_cost_no_message_and_add_nothing_to_what_its_senders_send` and `a_receiver_that_short_stalls_leave_no_room_reports_its_losses_in_time` fail without the slice.
`a_receivers_short_stalls_cost_no_message_and_add_nothing_to_what_its_senders_send` fails without either rule of the estimator. `a_peer_that_claims_false_losses_does_not_keep_its_neighbours_paused` failed without the age of the oldest input.

On real processes the machine was far too busy to judge timing: see [D2](../fixed/D2-passing-stall-pauses-streams.md).

**Cost.** While a receiver is behind, a real cut is noticed later by its backlog. A cut that takes under a tenth of one report's packets no longer counts as a flap. 160 port days from seed 8,830,000 missed 0.0008% at a wire ratio of 3.07, and 2b92335 missed the same at 3.08.
Of 1,000 runs of the swarm from seed 883,000,000 one failed, and that fails at 2b92335 too.

**Left.** During the silence itself, a sender still cannot tell a stall from a cut. A stall of 80 ms also overflows the sockets, which the senders take for loss: the ratio is then still 3.7.
To mend that, a report must say what the receiver has dropped itself. Stalls of 10 ms in every 40 leave a thread that was 75% busy no room at all, so it pauses streams, and misses 3 to 15%.

**Tried.** Not raising the ratios for suspect paths at all took the 3.7 only to 3.4, since the false flap was most of it. Remembering the backlog for several reports did not help.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

**The first case on real processes still fails,** so this is fixed only in part. `stall-lab.py receiver 32 10 20 200` missed 4.8% and paused streams, against 1.2% at 2b92335, in one run each. No loss was reported late. The runs are in [the record](../../runs/promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).
That machine was noisy. But the simulator has a case too: 13 cranes fill 70% of a thread, and with those stalls they miss 1.3%, against 5.1% at 2b92335. Twelve miss nothing.
The second fix mends that.

A cut of the fibre before, in and after a stall of 30 ms cost ten cranes 0.89, 1.09 and 0.91%, against 0.86, 1.11 and 1.01% at 2b92335. So the later notice of a cut showed no cost. Not tried: a peer that lies about its backlog.

**Second reading of the changed tests: as strict as before.** Each `known_bug` wrapper that went from `stalls.rs` left the same assertion, scenario and seed. The file of S3 moved unchanged, and must now pass.
`TestEnd::poll_transmit` no longer goes through `feed`, but transmits as before, and no assertion changed.

## A bug that the fix brought in

**How it showed.** Seed 991300227 of the swarm stalled for 501 ms, and its shrunk scenario for 527 ms. The limit is 500. A receiver of a higher generation got the stream after 536 ms, and after 225 ms at 2b92335.

**Cause.** The rule of the backlog took an old arrival for a new one. Every report about a cut path names the last packet that arrived, and gives its age in units of 16 µs.
When the rounding made that packet seem 2 µs later than before, its whole age counted as a backlog: 329 ms here. So the sender trusted a path that had been taken from its receiver, and sent no initiation on it.
No rival is needed for the mistake. It could delay the notice of any cut, by at most the deadline, and the same run had false backlogs of 4 to 29 ms.

**Fix.** A report shows a backlog only if its newest arrival is later than the last known one by more than that unit. Nothing changes on the wire.

**Tests.** `found/D1-cut-taken-for-a-backlog-seed-991300227.toml`, which is the shrunk scenario, and `a_cut_paths_last_arrival_shows_no_backlog_however_it_is_rounded`. Both fail without the fix.
The first case now passes, and so do 1,000 runs of the swarm from seed 991,500,000. 40 port days from seed 9,914,000 miss 0.0006% at a wire ratio of 2.93, as before. The table above was measured before this fix.

**Left.** A report that also names a new packet can still show a short false backlog: [S13](S13-false-backlog-delays-a-failover.md).

Another review covered f9645b3a and found no fault in it. Nobody has attacked it by running.

## The second fix

**Cause.** A profile of a real centre in `stalls-busy` is flat: no function has over 7%. The harm was in what the thread chose to do after a stall.

- One turn read up to eight batches from each socket, one socket after another, before it delivered or reported anything.
- It authenticated and decoded everything, also what was late or known.
- Its reports showed the sockets' overflow as loss on every path. The senders and the relays answered with more repairs, for seconds.

**Fix.** The format on the wire is the same, but `arrived` now includes the receiver's own drops.

- `endpoint/read.rs`: a turn reads the oldest datagrams first, for 1 ms of its connections' work. The worker and the simulator had a copy each of the old rule.
- `endpoint/shed.rs`: a thread that has no time for more judges each source and repair by its header. It passes over what it has already, and what is past its deadline. The simulator charges a quarter of a packet's cost for that look, which is an estimate.
- `connection/path/incoming.rs`: a packet that it has shed, or that a socket has dropped in its absence, counts as arrived. A trunk's loss rate leaves out the same overflow. An overflow in a flood still counts as loss.

| in the simulator, seed 1 | missed before | after | wire ratio before | after |
| --- | --- | --- | --- | --- |
| 13 cranes, 10 ms in every 40 | 1.3% | 0 | 3.0, with pauses | 3.2 |
| 14 cranes, the same | 8.2% | 0 | 3.0, with pauses | 3.2 |
| 14 cranes, 45 ms in every 300 | 1.8% | 0.2% | 3.4 | 3.3 |
| 14 cranes, 80 ms in each second | 7.5% | 5.3% | 3.6 | 3.0 |
| 16 cranes, 100 ms in each second | 24% | 9.0% | 3.6 | 3.2 |

**Tests.** `a_busy_receiver_misses_nothing_in_frequent_short_stalls` now passes. Each rule was also turned off by itself, in the scenario of its test:

| without | then | test |
| --- | --- | --- |
| passing over what is known | 8% missed | `a_receiver_that_short_stalls_leave_no_room_misses_nothing` |
| counting shed packets as arrived; the overflow; the trunk's | a wire ratio of 4.7; 3.8; the relays add 0.07 | `long_stalls_hardly_make_the_senders_send_more_and_cost_only_their_own_time` |
| shedding for a deferred connection | 8,400 late reports | `a_connection_that_cannot_keep_up_reports_its_losses_in_time` |

The order of reading, the rule for a flood and the limit on what shed packets excuse have unit tests.

**Real processes.** The case had ten cores to itself, but the rest of the machine was overloaded, and timing was spoiled in every run. "Busy" is the centre's thread in a second with no stall. The drafts are in the order of their runs.

| case | build | busy | video missed | commands | lines of the alarm | late reports |
| --- | --- | --- | --- | --- | --- | --- |
| `stalls-busy` | 99ec7fc5, on shared cores | | 74% | 19% | 616 | 20,594 |
| | 99ec7fc5 | 89% | 24% | 1.4% | 216 | 311 |
| | 2b92335 | 74% | 46% | 11% | 432 | 61,231 |
| | first draft | 58% | 0.002%, and it holds | 0.06% | 0 | 0 |
| | second draft | 90% | 0.48% | 0.14% | 0 | 0 |
| | third draft | 87% | 0.13% | 0.16% | 0 | 0 |
| | the third, with the excuse below | 89; 75% | 5.6; 2.6% | 1.6; 0.43% | 78; 40 | 7,036; 10,700 |
| `stalls-receiving` | 2b92335 | 74% | 7.9% | 0.10% | 118 | 790 |
| | third draft | 71% | 0.024%, but 0.14% of one crane's | 0.05% | 0 | 0 |
| | the same with the excuse | 60% | 0.34% | 0.27% | 0 | 0 |

A nearly full thread sheds some bulk that is still in time while it catches up. Expected to fail: `a_nearly_full_receiver_misses_nothing_that_is_sent_after_a_stall`, which misses 1.4%.
To excuse the wait that a stall explains made that test pass, but did much worse on real processes, so it was taken out.
With the third draft, `stall-lab.py receiver 32 10 20 200` paused streams and missed 8.9 and 12%. So a receiver that lacks its core now waits 400 ms before it pauses: `a_busy_receiver_with_half_of_its_core_for_200_ms_raises_no_alarm`, which was not run without that rule.
**That rule, and the deferred connection's limit of 50 ms, have not been played on real processes.**

**Cost.** While a thread is short of time, it does not authenticate what it sheds. A relay's false recoded packets are not sampled if they add nothing.
A true loss at the time of an overflow is not reported, and bursts are not measured while packets are shed.

**Still open.** During the silence itself a sender cannot tell a stall from a cut, and must act as for a cut. Stalls of 30 ms in every 300 add 8% to its packets, which the receiver now passes over.
To wait for proof would delay every true failover, so that was not tried. Expected to fail: `a_receivers_short_stalls_cost_no_message_and_add_nothing_to_what_its_senders_send`.

## The attack on the second fix

A separate review covered it, and found two new bugs. Both are mended in `connection/path/shed.rs`.

**A relay could hide all its losses, for as long as it liked.** It drops the data, sends an old source under each packet's number, and keeps the receiver short of time with more of those.
The path stayed *active*, and 68 of 8,000 messages were lost, against none with the path cut. Copies of a true packet, and packets that were held back, also excused other losses.
A shed packet now counts only under its own number, once, and only while that is not settled. One in 32 is authenticated at random. After a forgery, none of that relay's is believed for 64 s, and its needless packets are read and charged as before.
`a_relay_cannot_hide_its_losses_behind_packets_that_are_shed` and three tests of `connection/tests.rs` failed before.

**A stall confirmed MTU probes that the path had dropped.** A report with no loss tells the sender that its largest packet has passed. On a path of 1,000 bytes, stalls raised the MTU to 1,001, 1,005 and 1,023.
An overflow now leaves one packet of each gap as lost. Test: `a_receivers_stalls_do_not_make_a_narrow_path_seem_wider`, whose scenario gave those figures without the rule.

**Cost.** A receiver authenticates 3% of what it sheds, and those that come out of order. The simulator does not charge for that. After one damaged packet, what it sheds of that path counts as loss for 64 s.

**By reading, no fault:** a shed header moves no replay window, clock sample, liveness or receive time. Marks and pauses are in control packets, which are never shed.

**Still open,** with no fix tried:

- An overflow of one socket excuses the gaps of all the thread's paths, since `note_overflow` is not told the socket. Of 100 drops and 100 true losses, 2 are reported. Expected to fail: `one_sockets_overflow_hides_no_loss_of_another_path`.
- A stream with a long deadline is shed after 10 to 50 ms while the thread is losing. No test shows it. In eight simulated runs with stalls, bulk with a deadline of 2 s lost nothing in the four with no alarm, and 1 to 56% in the others, where shedding was not told apart from pauses.
  With 16 cranes and stalls of 200 ms, a slower stream lost 5% with no alarm. That was not traced to this rule.

**Mended later.** A packet that was believed and then read counted twice in its stream's tally: 100 as 198. `a_packet_that_is_believed_and_then_read_counts_once_for_its_stream` now passes.

**Second reading of the changed tests.**

- `a_receivers_short_stalls_cost_no_message_and_add_nothing_to_what_its_senders_send` had not regressed: its limit of 12% was unwrapped and passed. The expected failure was a new limit of 1% in the same function, and now has a test of its own.
- `two_cranes_keep_high_priority_among_small_neighbours` was a little weaker. With 80 neighbours the claimants were 9% of an overload, where they had been 12%. A further port has 13%.
- The simulated thread reads by the same rules as the worker, and now pays for a shed packet, which was free. It is as strict as before, but that price is an estimate.

**Real processes,** with release builds, in the order of the runs. Timing was spoiled in all: the checker itself stood still for up to 21 to 29 ms in the first two rows, and for 28 to 54 ms in the others.
So the last five rows show only that a machine so loaded breaks both builds. **P34 has held in none of these runs.** Nothing was wrong or silently late.

| build | `stalls-receiving`: video, commands missed | `stalls-busy` | `overload-receiving`: commands missed |
| --- | --- | --- | --- |
| f3b750cf | 0.79%, 0.70%; no alarm | 0.88%, 0.57%; no alarm | 0, and it holds |
| 2b92335 | 3.4%, 2.4%; pauses; 17,036 late reports | 18%, 0.48%; pauses; 795 late reports | 2.5%; 34 late reports |
| with the two mends | 15%, 0.62%; pauses before the first stall | 40%, 0.55%; the same | 2.4% |
| the same again | 30%, 0.95%; the same; 284 late reports | | 0.02%; 73 late reports |
| f3b750cf, in turns with that | 25%, 0.83%; the same | | 0.91% |
| with the mends, a third time | 28%, 2.0%; pauses | | 0, but a second with no whole video |
| f3b750cf, in turns with that | 26%, 1.1%; pauses; 44 late reports | | the same |

## A last reading

By a separate review, which ran nothing.

The checks of shed packets show no fault. A packet that is only believed never enters the replay window, one that is checked takes the usual steps, and the list of believed numbers is bounded.
`shed_packets_excuse_only_as_many_losses_and_only_for_a_short_time` moved with the same figures, and is as strict.

## Worse on real processes

At e49cb26a, `stalls-receiving` missed 18% of the video, against 2.5% for 99ec7fc5 beside it. That was the speed of the core, and no commit: see [D2](../fixed/D2-passing-stall-pauses-streams.md#a-nearly-full-thread).

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
Silence on all paths is now taken for a stall. A stall of 100 ms makes the senders send 6% more in that half second, where it was 16%, and a nearly full receiver misses nothing that is sent after it.
**Left:** stalls of 30 ms in every 300 still add 8%, since the quickest path is doubted at once. To wait for that one too gave 3 to 5%, but made a true cut four times as costly. A relay on an only path that stalls for 100 ms [loses 87 to 94 ms](../../decisions/one-line.md#the-relays-return), where an end loses under 85. Expected to fail: that figure of `a_relay_keeps_its_bars`.

## False losses at a busy receiver

**How it showed.** On a clean path, a real receiver that was 67% busy counted about 3,700 packets as lost in 1.6 s. When it was overloaded, it also refused up to 1,380 of them as replays.

**Causes.**

1. A deferred connection's packet was shed as it was read, and so counted as arrived before those in its queue. They then counted as lost. Beyond 1,024 they were refused as replays, marks too.
2. To count a shed packet settled every gap so far. A trunk reorders short records as it packs them, so those were lost too.
3. An overflow was noted for the whole thread, and excused the gaps of all paths.

**Fix.** A packet is shed as it is read only if none of its path is queued. The replay window notes which numbers it has excused, and leaves the other gaps open. An overflow is noted for the paths of the batch that shows it.

**Tests.** `an_overloaded_receiver_finds_no_loss_and_no_replay_on_a_clean_path` had about 3,600 false losses before. With only the first fix it had 220, and with only the second its other load had 5,000 replays.
`one_sockets_overflow_hides_no_loss_of_another_path` was an expected failure.

**Cost.** A deferred connection's needless packets are copied into its queue before they are shed.

**Left.** Stalls of 30 ms in 300 still add 6 to 8% to what the senders send, against 6 to 11%. There was no time for long deadlines that are shed beside a short one, nor for a relay's stall.
Two sockets that serve the same path's index for different connections still excuse each other's gaps.

[The README](../../../README.md#known-issues) lists it.

## With measured room

A preemption deferred the connection that it struck, and on a slow core that was half of them. [Now](../../decisions/measured-room.md) one long step in a turn is not charged. The senders still send more during the silence of a stall.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A receiver stalls, or a relay on one of several paths | Its senders doubt the quickest path, and send up to about a tenth more | Leave threads half of their time |
| An end cannot keep up | It sheds input after 8 to 50 ms, also of long deadlines if any stream of the thread has a short one. If one socket overflows, the other paths get too few repairs | Give each token only the `rate` that it needs |
