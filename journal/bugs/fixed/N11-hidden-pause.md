# N11. A pause of the receiver that no clock shows made messages silently late
Status: fixed

The rules below were replaced by [the second check](../../decisions/checking-deliveries-again.md), and the four expected failures pass. "What no fix can mend" was wrong to call its cases hopeless:
they cannot be told from harmless ones, but both can be reported.

**How it showed.** A hypervisor hid a pause of 2 s, and 9 to 17 messages were delivered 2 s old. After a hidden pause of 45 ms, on a path of 25 ms, every message was 70 ms old, with no alarm.

**Cause.** Such a pause lowers the offset, so every earlier floor is too high. The receiver noticed only when a floor crossed a ceiling, and then said nothing of what it had delivered.

**Fix.**

- When the quickest path's ceiling falls suddenly, the receiver assumes a pause, and lowers every earlier floor by as much (`clock/falls.rs`). Messages are then numbered losses, and not late.
- A receiver that has lowered or discarded its floor sets a new flag in its Report, and the sender then echoes the newest report (`clock/echo.rs`). So a route that really became shorter costs margin for one round trip, and not for a second. An older sender ignores the flag.
- What was handed over before the first packet showed the gap cannot be taken back. The protocol gives a `Correction`, and each driver names the messages whose time it uses up as `late`: the gateway,
  the tunnel, two-way UDP, and the library, and with that C, Python and GStreamer. The library also ages the messages that wait in it. A floor that fell because a claim was dropped is corrected in the same way.

**Tests.** In `adversity/pauses.rs`, and failing before the fix: `what_a_paused_receiver_delivered_late_is_named_and_the_stream_is_soon_back`,
`after_a_pause_of_the_receiver_that_is_shorter_than_the_rtt_nothing_is_silently_late`, `a_route_that_has_become_longer_does_not_hide_a_short_pause`. Against false reports:
`jitter_and_cuts_make_no_message_be_named_as_late`. Each driver has a unit test of a correction, and `program/clocks/gap.rs` has a real receiver.

**The first case.** `clocks.py suspend ordered b froze`, `suspend 50ms b froze` and `hidden 45` have no silently late message. `hidden 2000 cut` is the first case below. No real virtual machine was paused.

**Cost.** A `late` report names whole runs of 50 ms, and after a long pause about a second of messages, most of which were on time. After a short pause it comes a second later, since new echoes may yet clear the doubt.
On 1,000 fresh seeds of the swarm, no run failed before or after, and 604,718 and 604,651 messages were in time. 200 port days missed 0.0005% before and 0.0006% after, each ± 0.0002%, at the same
wire ratio. The later build also had the other fixes of that day. Each receive stream remembers up to 4 kB of deliveries.

`open/S10-short-queue-seed-770107294.toml` had 99.84% on time, and passes since this change. That is chance, and no fix of S10.

**Tried, and failed.** Reporting the lowered floor, so that the sender could renew its echo with no new flag. The sender took that for a delay, and two tests of overload failed.
Confirming a fall after only 200 ms, and from a session's first packet on: a test of 48 flooded streams on a busy machine then got a `late` report with no pause.

## What no fix can mend

The receiver's decisions depend only on the packets that it gets and on its own clocks. So if two histories give it the same of both, it does the same in both.

1. **A hidden pause, and then no heartbeat of the same epoch.** Compare a plain blackout, which begins as the pause does. The receiver reads the same packets at the same readings of its clocks. There the messages are on time,
   and it must deliver them. To name them late would be to do so at every blackout. It needs the host's clock, such as `ptp_kvm`. Test: `a_hidden_pause_and_then_a_blackout_make_nothing_silently_late`.
2. **A short hidden pause while the forward delay grows by as much, and stays so.** Packets then seem to take as long as before, and reports seem to take longer. That is just what a queue on the way back looks like, in which
   messages are on time. A receiver that distrusted it would lose its messages to every such queue. The error is at most the forward delay, and shrinks by 0.2 ms a second.
   Test: `a_route_that_grows_in_the_instant_of_a_pause_makes_nothing_silently_late`.
3. **Both ends paused together,** with the network between them. No clock and no packet differs from a history with no pause.

**Left at first** (see [the second attempt](#the-second-attempt)). A pause of under about 1 ms is not seen. One of under 2 ms, or a short one in a session's first half second, lowers the floor, but the few messages
that waited through it are not named: that is the price of no false reports. A pause under `clock_error` makes that claim false: see [N16](../limits/N16-false-claims.md).

## The attack

The outside check (`clocks-hidden-briefly`) was broken at both of the two seeds tried. Each fault below was then seen in virtual time, in `adversity/pauses.rs`.

| fault | fix | test |
| --- | --- | --- |
| The sender paused, and within two seconds the receiver. The ceilings only came back to their old level, so **every later message was silently late**, 1,600 and more in the test | The levels rise with the floor | `a_pause_of_one_end_does_not_hide_an_equal_pause_of_the_other`, `many_short_pauses_of_both_ends_make_nothing_silently_late` |
| The other order. The sender's pause restored the floor, and nothing was named | A floor that comes back late clears the doubt only as far as the ceiling stays low | the same |
| A new epoch began before the doubt was confirmed, and nothing was named | An epoch that ends gets the correction at once | `a_new_epoch_soon_after_a_pause_makes_nothing_silently_late` |
| Reports of messages that were on time | See [N17](../limits/N17-false-late.md) | |

After that, three seeds of that case and the five other cases of clocks held.

**Open then,** and taken up in the second attempt:

- A pause of the sender within about 100 ms after one of the receiver. The first echo then restores the floor, as after a queue that drains for a moment.
- A pause of under 2 ms, and a short one in a session's first 25 heartbeats. The first attempt had no such limit at a session's start, and gave false reports. N17 shows that a busy host's noise already reaches 2 ms. They were not tried again.

By reading: a pause and then a new session is the case of the blackout, since a new session has no earlier samples. Two pauses that are smaller than the path's jitter can still hide each other.

**The changed tests** were read against their old form. The tunnel's, two-way UDP's and the wire's only gained assertions. The report's new flag and Refuse's reason now have a vector, `doubting-frames`.

**Not tried:** two ends' pauses on several paths in virtual time, a hostile peer's timestamps, and the C, Python and GStreamer bindings.

**A third review** read those fixes, and found one fault that they had caused. A stream with no epoch got no correction. So if a short cut hid a pause until the epoch had ended, its last messages were silently late: 5 in the first run.
Such a stream gets corrections again. Test: `a_pause_that_shows_only_after_the_epoch_has_ended_makes_nothing_silently_late`, which failed before. The cost: an ended epoch can get one doubt more than once, and then more
of its messages are named than need be. The lab took a `late` after its epoch's end for mixed epochs. It now passes over one that comes before the next epoch, and takes no excuse from it. That change has not had a second reading.
No other fault was found by reading. The five unit tests that gained `until`, and the changed test of [N1](../limits/N1-suspended-receiver.md), are as strict as before; the last is stricter.

One more review covered c763fad6 and 41fb7a53. The loopback tests have their exact assertions again. The lab now passes over a `late` frame only for the epoch that has just ended, and only until the next begins. That mixes no epochs, and it excuses no late message.

**A cost that a larger run showed.** On 2,800 fresh port days, f9645b3a missed 0.00097%, against 0.00070% for 2b92335. The difference is 0.00028 ± 0.00005, and no day missed over 0.1%.
Nearly all of it is on the days on which a route gets longer: 0.003% more on average, and 0.048% at worst (seeds 996002522 and 996000256). On four of the worst days, a build with the first fixes of the clocks
missed 11 to 34 messages, and a build of the same hour without them 0 to 9. So the likely cause is the floor that falls when the route is short again. That was not traced. Issue 31 asks for no more misses than 2b92335 has. It is mended below.

## The second attempt

**The cost on port days is mended.** When the fibre's route had been long for a second, 5G was watched. The fibre's return then counted as a fall of 17 ms, though 5G showed none. Now a path is compared only with its own level,
and one that has just fallen waits a second before it is watched. Test: `a_route_that_is_short_again_costs_no_margin_while_another_path_is_heard`. On 1,147 fresh port days 2b92335 missed 427 messages, and this fix 410. The run was to have 2,000 days, and was stopped for time.

**The rule for a doubt is now one sum.** Each fall adds to the pause that is feared, and each round trip limits it. What is left is reported, unless the delivery's margin of 0.5 ms covers it.

| was silently late | fix |
| --- | --- |
| A pause of under 2 ms | There is no tolerance above the margin. A small doubt gets two seconds to clear. A margin of 2 ms was not tried: a steady latency of 58 ms leaves only that much |
| A pause in a session's first 25 heartbeats | That exception is gone |
| A pause of the sender 60 ms after the receiver's | Only the first answer clears a doubt without the ceiling staying low |
| A route that grew up to two seconds before | Eight equally slow packets are a new level. From the fourth, the next quickest path is watched |
| A pause of each end within one round trip left a floor too high for good | A sudden rise without the ceilings needs a second round trip |
| A pause of the sender before the first floor, or one that began a conflict of claims, hid a later one of the receiver | The levels rise then too, and overtaken heartbeats are left out |
| A doubt was cleared by another path's ceiling, or by a step that was taken for jitter | It keeps its path, and a single step is no jitter |
| A path that was cut got back a floor that no echo had restored | It gets back only what the watched path does |

The first three have their former expected failures as tests. The rest were found by `adversity/random_pauses.rs`. Those four tests failed before. On its first 400 days, 5,519 messages were silently late before, on 13 days, and 3 on 2 days after.
Of 3,000 days, 25 had a silently late message. One had no excuse, and is the table's last row. The test's excuses are those below.

**What was left** (see [the third attempt](#the-third-attempt)). Cases 1 to 3 above, and these forms of them:

- **The sender pauses before a report has reached it** since the receiver's pause. The heartbeats were quick for a moment, and every report took its usual time: just a queue that drained briefly.
  The same holds for the other order, with a queue that stood briefly. Test: `a_pause_of_the_sender_before_any_report_has_reached_it_makes_nothing_silently_late`.
  The real limit is up to 60 ms longer than this proof's, since a heartbeat, a report and an echo each wait for a tick. Sending them at once was not tried.
- **The forward delay has just grown:** by jitter, by a route in the last eight heartbeats, or by a queue in the last two seconds. The samples are those of a burst that drains while a queue forms on the way back. To name these is possible, but would make [N17](../limits/N17-false-late.md) an everyday event.
- By reading: a pause of under 0.5 ms, if the hand-over has also used up the margin.

**Tried, and failed.** Moving the watch to any path that was at its usual level, whenever the watched one had a queue. A path with a long route was then watched when it returned: 1,613 misses on 2,000 days, against 385.

**Cost.** A pause of the sender without a rise of the ceilings, or a lucky report, raises the floor a round trip later. Of 2,000 fresh seeds of the swarm one failed, 771501831, by a late report of a loss. It fails at 2b92335 too.

| real processes | cores | result |
| --- | --- | --- |
| the six `clocks-` cases | overloaded tenfold | none silently late; `clocks-slewed` broke `recovers`, with the proxies up to 68 ms late |
| the same | idle | all held; the three with no hidden pause named nothing late |
| `clocks.py suspend`, `suspend ordered b froze`, `hidden 45` | overloaded tenfold | none silently late |
| `clocks.py suspend 50ms b froze` | overloaded, then idle | the streams did not start; then none silently late |

**A changed test.** `the_bound_overestimates_by_the_fastest_return_delay_and_loosens_by_drift` now needs two quick round trips to tighten the bound, and asserts that one does not.

With this fix alone, `reported/narrow-path-at-a-thread-that-batches-more.toml` missed 54 where 48 are allowed, and 47 before. Four other seeds differed by at most 2. What made it marginal is mended in [X1](../fixed/X1-narrow-path-multiplies-packets.md#a-cut-during-the-wait).

## The attack on the second attempt

Four faults were found by reading it. Each test failed before its fix.

| fault | fix | test |
| --- | --- | --- |
| Each great fall began a small doubt's wait again. So a queue that kept draining put off the report for ever, and a message was **silently late** | The report comes at most four seconds after the first fall, and drift since then does not shrink it. Drivers remember 6.4 s, in the same memory | `queues_that_keep_draining_do_not_put_off_the_report_of_a_short_pause` |
| The second round trip for a sudden rise had to come within 100 ms. An idle connection's did not, so its floor stayed low | The next echo counts, whenever it comes | `the_second_quick_round_trip_tightens_the_bound_of_an_idle_connection_too` |
| Two kinds of false report | See [N17](../limits/N17-false-late.md#the-attack-on-the-second-attempt) | |

**The excuses of `random_pauses.rs` were wider than the README's.** They allowed 110 ms whatever the round trip, and a longer route on any path. Now a fibre that is well gets its own round trip and 60 ms, and the other paths excuse nothing.
The README now names the rest: a cut of the only path, and an error that lasts. Before the rule for drift, of 2,000 fresh days 13 had silently late messages, 46 in all, and each was within these excuses.

**The changed test is as strict.** Each value is still exact, and it has one more. Its old demand was wrong: a pause of the sender and then one of the receiver give the same sample as one quick report.

**The proofs** of the three cases hold. That for a sender's pause before any report assumes a queue that could have drained. It does not cover a pause that contradicts an exact forward `min_delay`; no rule uses that yet, and the test excuses it.

**Not tried:** real processes with hidden pauses, port days and the swarm with these four fixes. A hostile peer's timestamps were only read.

## A last reading

By a separate review, which ran nothing.

**The new excuses of `random_pauses.rs` are stricter.** The old ones were too wide. Each new one lies within an old one (at most 104 ms beside a fibre that is well, against 110), and the seeds and days are the same.

The bound on a doubt's wait shows no silently late message, overflow or hang. A fall that the wall clocks excuse is at most their slack of 0.6 ms.

## The third attempt

It took up what had no proof. Each of these tests failed before. The fixes add no packet, and ask for no echo.

| was silently late | fix | test |
| --- | --- | --- |
| The forward delay had just grown, so the fall ended above the level. Every later message was late, about 2,000 in the test | Such a fall is reported if no path's echo comes within the jitter's range of its floor for 1.5 s after it (`clock/masked.rs`) | `a_delay_that_has_just_grown_does_not_hide_a_short_pause`, and the former expected failure `a_short_pause_in_which_the_route_grows_as_much_makes_nothing_silently_late`, whose route grows 100 ms before |
| The sender paused just before the receiver. Only one quick report shows that | A rise of over 2 ms that no later echo shows again is reported | `a_pause_of_the_receiver_just_after_one_of_the_sender_makes_nothing_silently_late` |
| Slow heartbeats shrank a pause that one of the sender then covered | The ceiling is compared with its least since the fall | `slow_heartbeats_do_not_shrink_a_pause_that_one_of_the_sender_then_covers` |

More unit tests in `clock/tests.rs` hold the lesser rules. In `random_pauses.rs` a new route now excuses 80 ms, in place of 160.

**Cost.** More of [N17](../limits/N17-false-late.md): a burst that drains within 1.3 s after a lasting queue has formed on every way back counts as a pause.

### The attack on the third attempt

By a separate review. As first built, the fix also asked for echoes after a burst, and sent a report at once after a fall of over 2 ms. `congestion/busy-host` and `jitter-spells` then failed, so both were traced.

| ten other seeds: messages lost, of about 960,000 | without it | as first built | the limit |
| --- | --- | --- | --- |
| `busy-host`: mean, and runs that fail | 201, 4 | 189, 5 | 191 |
| `jitter-spells` | 224, 5 | 208, 1 | 240 |

**The failures were chance.** Both limits lie near the mean, and any change to what is sent draws the losses anew. The clocks cause few of those misses: with no falls at all, six seeds of `jitter-spells` lost 212 on average, against 226. What causes the rest was not traced.

**But the trace showed a real fault.** In `busy-host` the fix found about 40 false pauses of around 1 ms in each run, and 20 false corrections in the ten runs, against 3. A floor is the luckiest report's, and an echo had to come within 0.5 ms of it.
Now the jitter's range is allowed: six of those runs then had 1 false pause, against 259. Test: `a_burst_that_drains_is_no_pause_if_the_reports_are_short_by_no_more_than_jitter`. The two files still failed, with 195 and 249.

So the parts that change what is sent without a pause were left out. A masked fall now waits until the sender renews its echo by itself, which takes 1.5 s in place of 0.65. Both files then lose exactly as many as without the fix, 179 and 222.

**A cut path got a real pause back.** [N17's fix](../limits/N17-false-late.md#the-attack-on-that-fix) let any path's echo restore a cut path's floor, but a way back that drains gives the same echo as a false fall.

| with the fibre cut and a pause of 10 ms | silently late | fix | test |
| --- | --- | --- | --- |
| microwave's way back drains at once, or 0.3 s later | about 2,400 | A path that is slower than the watched one counts only if jitter explains what that one lacks | `a_slow_path_whose_way_back_drains_rules_out_no_pause_for_a_cut_one` |
| either radio's drains 2 s later, after the report | about 1,450 | A confirmed pause stays in the floor until the path's own echo | `a_pause_that_was_reported_stays_in_a_cut_paths_floor_when_a_way_back_drains` |

**Cost:** after a false report, a cut path's floor stays low until the path is back. **Tried, and failed:** never to count a slower path. Seed 1075 of the test of jitter and cuts then named messages, since only microwave's echo cleared its last 0.6 ms.

| on other seeds | before all this | after |
| --- | --- | --- |
| 300 pauses on lossy radios, half with one of the sender within 0.6 s: runs with a silently late message | 15 | 13 |
| 100 runs of jitter and cuts at a steady 58 ms: false corrections, and runs that name a message | 1, 0 | 1, 0 |
| 80 runs with keyframes and a queue on the way back: runs that name a message | 0 | 0 |
| 600 port days from 441,900,000, against 05bc39f0: missed, and the wire ratio | 0.0007%, 3.10 | 0.0006%, 3.09 |
| 600 runs of the swarm from 441,800,000: failures | not run | 0 |

**The changed tests are stricter.** One expected failure became an assertion with the same times, and one excuse is half as long. **Not tried:** real processes with hidden pauses, and a hostile peer's timestamps.

## The fourth attempt

It took up a sender that pauses up to 60 ms after a report could have reached it. The second attempt found that case.

**Cause.** The first report after the pause waited for a tick. Then the sender kept only its quickest report, and after its own pause a later one looked quicker. So the one sample that showed the pause never came back.

**Fix.** After a great fall, the receiver reports at once, and sets the new flag *urgent* until it has an answer. The sender echoes the first such report in its next control packet on that path.
A fall is great if it is over 2 ms and over four times the path's jitter. An end that is idle, or receives no stream, does none of this. Without a great fall, every packet is what it was.

**Tests.** `a_pause_of_the_sender_once_a_report_has_reached_it_makes_nothing_silently_late` was an expected failure, and is now an assertion with the same times. `random_pauses.rs` excuses 20 ms of waits, in place of 60.
`a_fall_is_urgent_until_its_answer_unless_it_is_small_or_within_the_jitter` and the vector `urgent-frames` are new.

| on other seeds | before | after |
| --- | --- | --- |
| 200 pairs of pauses of 3 to 15 ms on lossy paths, 0 to 80 ms more than the delay back apart: runs with a silently late message | 68 | 11, all with the fibre cut; not traced |
| 280 random days of pauses: messages silently late, named, and lost | 0, 129,004 and 47,078 | 0, 129,241 and 46,980 |
| 200 port days from 2,100,770,000: missed, and the wire ratio | 0.0004%, 3.09 | the same |
| 300 runs of the swarm from 2,100,880,000: failures | not run | 0 |
| three seeds with 8 streams: missed in `busy-host`, and in `jitter-spells` | 205 and 231 | 205 and 193 |

The last three rows had [the trial of arrival times](../limits/N17-false-late.md#the-kernels-arrival-times) built in too. It changes nothing where no thread is simulated.

**Cost.** One control packet for each great fall, and a flag on the wire, which older ends ignore. For a round trip, each path carries its own echo, and not the others'.

**Tried, and failed.** To count every fall of over 2 ms as great. Three drafts of that lost 189, 194 and 202 messages in `busy-host`, which allows 191. The whole run has only three such falls, on two connections, and they were traced.
In one, eight heartbeats were by chance slow by the same amount, and passed for a longer route. The other two were the end of a spell. All were within four times the jitter, and the limit for jitter was added after that trace.
`busy-host` now loses 179, as before. `jitter-spells` still has some great falls, and loses 225 against 222, where 240 are allowed.

**Why `busy-host` has no margin.** Its misses are not the clocks'. On its own seed:

| the radios are 10 ms slower | missed |
| --- | --- |
| never | 21 |
| in spells, only 5G or only microwave | 49 and 50 |
| in spells, both, as in the file | 179 |
| always | 191 |

So they come from the time that is left for repairs. Beyond about three copies the sender aims only for 0.06% (`schedule/ratios.rs`), and the file's limit of 0.02% is near the mean of what that gives.
In spells, a quarter of the repairs also come late, against none on steady slow paths. Neither was changed, since more repairs cost every connection. `jitter-spells` was not traced.

**Not tried:** an attack by a separate review, and real processes with pauses this close.

## What is left

No receiver can lose just the messages that a hidden pause may have made late. Any hand-over may follow such a pause and be followed by a blackout, so it would have to lose them all.

Each of these cases has the same samples as a history with no pause, in which the messages are on time and must be delivered.

- **A blackout follows,** or both ends pause together: cases 1 and 3.
- **The sender pauses as long, before a report has reached it.** Let both pauses be *d*. Each report then either left before the first pause, or arrives after the second, and seems to take its usual time. Only the heartbeats
  that were written before the second and read after the first seem quicker, by *d*. A forward queue of *d* that drains for that moment gives the same times, and `a_standing_queue_that_drains…` forbids naming its messages.
  The receiver sees the fall only at the next heartbeat, and a report or an echo can be lost, so the moment can be that much longer. Reports at all times would shorten it, but cannot remove the delay back.
- **The best path is cut, and the watched path's way back drains before the pause is confirmed.** Those are the samples of a forward queue that drains while one stands briefly on the way back.
  **Tried, and failed:** never to restore a cut path's floor. The expected failure then passes, but every fall of a radio stays in the floor until the path is back.
  With no pause at all, both tests of jitter and cuts then named messages that were on time, one of them 715. Test: `a_watched_path_whose_way_back_drains_just_after_a_pause_makes_nothing_silently_late`.
- **The delay grows in the pause's instant,** so that at most one heartbeat shows it: case 2, with one slow packet. **Two fixes were tried on a draft, and failed,** on runs with keyframes and a queue on the way back:

  | a fall counts | of 120 runs with no pause |
  | --- | --- |
  | after two slow heartbeats, as now | nothing lost or named |
  | after one | 17 named 7,001 messages, and 255 were lost |
  | always, so that only the echoes decide | all named messages, and 3.1% were lost. The expected failure passes, and two tests of ordinary queues fail |

- **Jitter covers a part of the pause,** up to the jitter's range. The samples are those of a lucky heartbeat, and of a way back that has as much more queue.
- By reading: a pause that a grown delay masks needs 1.5 s of echoes. A blackout, an epoch's end or a pause of the sender in that time hides it, as in cases 1 and 3.

**The report at once, and an overloaded relay.** The queue of such a relay makes falls, and each report added to its load. `cranes_gain_nothing_by_calling_their_video_urgent` then failed: the lying half gained 10.1%, against 8.1% before and a limit of 10.
No such report is now sent through a relay that says that it is overloaded, as no filler is, and that test has its old figures. On such a path the window of 60 ms is back.

## The attack on real processes

By a black-box test, at 68912aa6. 176 pairs of close pauses made nothing silently late. The build before passed them too, so that does not confirm the report at once. Eleven runs with mixed builds broke no rule of safety.
As a second reading, it found the changed tests stricter: `random_pauses.rs` excuses 20 ms where it excused 60, with the same seeds.
