# D3. A sender that is far behind pauses nothing, and raises no alarm

Status: fixed in part

**How it showed** (at 2b92335). At 4.5 times its capacity there is no alarm, 72% of the commands of high priority are lost, and 16,000 losses are reported late. A real centre that shared its core with three programs lost 93% of its commands, with no alarm for 7.2 s.

**Cause.** `endpoint/overload.rs` counts only connections whose link is up. With turns of over 100 ms the thread reads every packet too late. So all peers look dead, and nothing is left to pause.

**Fix.** A peer counts as alive if its link was up when the turn began, or if a new control packet of its has been read since 100 ms before that, however old (`connection/pause.rs`).
With [D4](../fixed/D4-overloaded-sender-pauses-too-slowly.md), at 4.5 times its capacity a sender now misses no command from 1 s on, where it missed 73%, and keeps 11 or 12 cranes whole.
With 48 cranes and a quarter of its core, it misses no command from 1.5 s on.

**Tests.** `a_sender_that_stays_far_behind_keeps_its_commands`. `a_sender_with_a_tenth_of_its_core_raises_the_alarm` is for the second half of the rule.

**Real processes.** The outside check's `overload-deep` was played once, beside the code before these fixes, on a machine with over twice as many busy threads as cores. So this shows only a direction.
Commands missed 48% against 99.5%. The latest loss report took 415 ms against 5,116. No video was whole in either, and safety held. After the peak, more video was missed: 47% against 34%.

That left about 3,000 late reports, and on real processes much more. The second fix is [below](#the-bounded-turn).

**Cost.** None was seen for this first fix. The second has one: just over its capacity, a sender delivers less.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

On real processes the fix helps much. In `overload-deep` the commands missed 0.07 and 0.2%, against 94 and 96% at 2b92335, and nothing was missed after the peak in any of the four runs.
So the worse recovery above did not come again in that case. Losses are still reported late, and hardly any video is whole. `stall-lab.py sender 40 0.78 1` still fails: it lost 22% of the commands, against 88%. See [the record](../../runs/promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).

## The bounded turn

**Causes,** found by timing each turn of the real centre.

1. A turn took every waiting message, so it grew to 100 ms and more. Commands, marks and reports each waited for it.
2. A stream that has not been fed has no measured rate, so it was not among those that could be paused.
3. On a shared core the thread waits for its core between its turns too. That counted as spare time: it seemed 40 to 50% busy with all of its share used. So it resumed too much, again and again.
   This fits the misses on shared cores above, but the two old builds were not played again to prove that it made their difference.

**Fix** (`endpoint/feed.rs`). The endpoint now chooses what is fed, for the worker and the simulator alike. Each kind of stream has its own time in a turn, high priority goes first, and a full thread always prefers the same connections.
A stream that starves is only numbered, and is paused at once. The first mark of a pause does not wait for the tick. A gateway stops all such sockets from filling before it empties one.
A resting sender counts a late start as busy time. What a stall has left starves nothing, and is not taken for a growing wait. The tunnel keeps each stream's packets by themselves, since they may now wait.

**Tests.** `a_sender_that_is_far_behind_reports_its_losses_in_time` was the expected failure. New are `a_sender_keeps_the_commands_from_the_start_of_an_overload`, `a_sender_keeps_video_of_high_priority_from_the_start_of_an_overload`,
`a_sender_that_is_far_behind_with_high_priority_reports_its_losses_in_time` and `stalls_of_100_ms_raise_no_alarm_at_a_busy_sender`, and two unit tests in `endpoint/overload.rs`.

**Real processes,** on ten cores whose siblings were busy, so the checker called the timing spoiled in every run. The builds are drafts in their order; *before* is 99ec7fc5. Safety and P33 held in all. 2b92335 was not played again.

| build | case | % of commands missed | whole video in each second | late reports | latest, ms |
| --- | --- | --- | --- | --- | --- |
| before | `overload-sending` | 0 | 18 to 22 | 0 | |
| before | `-crowded`; `-collapse`; `-deep` | 3.1; 1.8; 3.6 | 0 to 5; 0 to 5; 0 to 2 | 40,181; 49,534; 265,066 | 423; 586; 1,101 |
| 1, only the bound | `-crowded`; `-deep` | 7.4; 3.5 | 0; 0 to 1 | 80,059; 148,667 | 1,295; 1,091 |
| 2 | `-deep` | 2.0 | 0 to 1 | 87,863 | 1,007 |
| 3, with cause 2 | `-crowded`; `-deep` | 0; 0 | 1 to 5; 0 to 1 | 45,512; 106,405 | 646; 844 |
| 4 | `-crowded`; `-collapse` | 0.2; 4.1 | 0 to 5; 0 to 5 | 17,361; 22,814 | 372; 351 |
| 5, with cause 3 | `-crowded`; `-collapse`; `-deep` | 0; 0; 0 | 9 to 15; 2 to 9; 1 | 2,196; 5,810; 68,943 | 169; 284; 571 |
| 6 | `-crowded`; `-collapse`; `-deep` | 0; 0; 0 | 1; 1 to 6; 1 to 2 | 21,660; 225; 25,917 | 668; 118; 365 |
| 6 | `overload-sending` | 0 | 10 to 13 | 0 | |
| 7, as landed | `-crowded`; `-collapse`; `-deep` | 0; 0; 0 | 1 to 4; 1 to 2; 1 | 18,999; 11,779; 17,665 | 461; 304; 324 |
| 7 | `overload-sending` | 0 | 15 to 17 | 0 | |

Build 6 broke P34 in both runs of `stalls-sending`, with 38 and 8 alarms and 1.2 and 0.4% of the video, and P26 in one. *Before* held them twice. The excuse for what a stall has left was added for that. Build 7 had no alarm there, but missed 0.13% of the video, which still breaks P34. 758 of those 1,216 misses were near stalls of the checker. *Before* had missed 0.006 and 0.016%.
In one more pair, played one after the other, build 7 missed 0.01% and held, and *before* missed 0.17% and broke P34. So these runs show no difference.

**Cost.** A simulated thread that carried 21 cranes whole in turns of 14 ms now carries 20, and pauses streams at 21. With 22 to 24 it keeps 79 to 88% on time in whole streams, where all streams lost a few.
With 19 cranes and stalls of 100 ms, one short run failed its check where *before* passed. A longer one failed with both builds. That was not looked into.

**Still open.** On a shared core, and at six times its capacity, losses of the first few hundred milliseconds are reported late. A message in a socket gets its number only by being read.
With a fifth of a core, the control packets of 48 cranes take about 70% of it, and the rest reads more slowly than the messages came. To be in time, the sockets would have to stop filling within about 55 ms, and a thread must bear 70 ms without its core.
Lead: number the kernel's drops before the backlog is read. The stream must then not resume until the socket is empty, or messages would get wrong numbers.
With a tenth of its core, 60 connections' control packets alone are too much, and everything is lost, with the alarm.
With a quarter of a simulated core, the first turns still take 40 to 50 ms, and about 1% of the commands are missed in them. Giving streams that have just started less time did not help.
And no video of 19 Mbit/s is whole there, since a path sends one burst for each time that the thread runs (D7). Shorter stalls of the same share did not change that.
Expected to fail: the three tests that begin with `a_sender_with_a_quarter_of_its_core`.

## The attack on the bounded turn

**Safety, by reading only.** A message that waits across turns keeps its number, age and order in the gateway, the library, the tunnel and two-way UDP. Each takes its last messages when it closes, a removal forgets the connection's entries, and a worker does not sleep while any wait.
The tunnel's waiting packets are bounded only by their deadline. A starved gateway drops its next datagrams until its next feed, even if it is slow, and the simulator does not model that.

**The simulated thread** was as strict as before but for one thing: a stream that was no longer paused sent all that waited, and paid for reading only a part. It pays for all again.
`a_sender_keeps_video_of_high_priority_from_the_start_of_an_overload` then failed, and two faults were mended:

1. A starved gateway only stops its socket from filling. Unless it was paused by its next turn, what was in the socket had to starve all over again before it got its numbers. It now keeps its place once.
2. The time for slow streams, which include all that start, did not count the sending, which is most of a backlog's cost. The first turns took 50 ms. A late turn now sends as it goes.
   Doing that for every kind of stream made reports later, and a short lack of the core paused streams.

In six overloads with 56 to 75 cranes, video of high priority missed 4 messages, against 249. With a quarter of a core, about 30% fewer reports are late in three runs, and 1% more in the fourth.

**A pause after the stall was over.** After later fixes to the sender, `a_thread_that_waits_for_its_core_for_a_moment_raises_no_alarm` failed, with and without those two changes. One stream starved while the thread was catching up,
and was paused when nothing waited any more. A sender that has caught up after a stall now pauses nothing for that. This came after the runs below.

**19 cranes and stalls of 100 ms** is no new bug: the build before the bounded turn fails on the next seed. After the stall, the streams are fed one by one for about 50 ms, and the last ones number their oldest messages just too late.
Expected to fail: `a_nearly_full_sender_reports_the_losses_of_a_long_stall_in_time`.

**Just over capacity** the cost is as stated: 21 cranes get 93% where they got 100%, and 23 get 83% where they got 98%. No command is missed. That was left.

**Which reports are late.** In `overload-crowded` and `-deep` they are video and uploads from the first 0.2 s. One stream was paused after 0.12 s, and numbered its backlog 0.22 s later. The paused sockets are emptied one by one, in 6 ms of each turn of 30 to 40 ms.
So the last connections are late with their first messages, and the first ones with their second lot. To give that more of a turn would make commands late. The lead above was not tried: by estimate it leaves the backlog's 120 ms as a lag, which is still at the limit.

**Real processes,** with builds of the test profile. The timing was spoiled in all. Safety was not reported broken. From the fourth row on the host was much slower: the same traffic took 0.8 of a core, against 0.55.
The centre then had too little of its core with either build, and lost many commands. So these runs neither show that the two changes help, nor rule out that they cost something there.
In the simulator, with a quarter to a twelfth of a core, the two builds miss the same share of commands, within 2.5 points. On the slow host, P33 broke too in four of these fifteen runs.

| build, in the order played | % of commands missed in `-crowded`; `-collapse`; `-deep` | late reports |
| --- | --- | --- |
| 55bb842e, with two later fixes | 0; not played; 0 | 7,155; not played; 16,252 |
| a draft, which sent early for every kind | 0; 0; 0 | 4,244; 30,979; 39,671 |
| without the two changes | 0; 0; 0 | 361; 269; 30,364 |
| with them | 37; 13; 45 | not judged; 73,224; 305,200 |
| without | 33; 18; 3 | 243,625; 52,623; 79,686 |
| with | 6; 4; 6 | 46,759; 61,935; 177,884 |
| with | 64; 54; 30 | 456,226; 51,123; 205,360 |
| without | 8; 0.7; 73 | 126,209; 3,996; 907,515 |

The draft held P34 in its one run of `stalls-sending`, with 0.005% missed and no alarm, and kept 11 or 12 videos whole in `overload-sending`.

## A last reading

By a separate review, which ran nothing.

The second look at a starved stream, the late flush, and the pause that is left out after a stall show no fault. A stream is kept for one more look only once, so no turn can spin, and what is shed still gets its numbers.

## What looked like a regression, and the third fix

At e49cb26a, `overload-deep` lost 16% of its commands, against 1.4% for 99ec7fc5 on ten other cores. In `stalls-sending` on a host that stalled often, 26% of the video missed, against 0.55%.

**The first was mostly the host.** The same traffic took 0.8 of the newer build's core, and 0.55 of the other. This machine's cores change their speed by that much within minutes. Played on the same cores,
one after the other, 05bc39f0 lost 0% and 12%, and 99ec7fc5 lost 14%. But a trace of each turn showed why a slow core was so costly, and that the second was real.

**Causes.**

1. A starved stream was paused only if the turn had time to read its socket. That was two or three in a turn of 70 ms. So it took 1.2 s to pause 37 videos, and their sockets filled meanwhile.
2. The kernel's drops were numbered only after all that waited. To read a datagram takes 1.7 µs, so the reading alone needed all of the thread's share.
3. A stall was guessed from the times between two turns. On a shared core those grow, so the first 100 ms passed for one stall.
4. Each count of a paused stream also read its empty socket, and wrote a line. With the log's thread on the same core, that was about a third of what the process had.
5. After a stall, the last streams of a nearly full thread starved, and were paused. A thread with a paused stream had no excuse for the next stall, and took the stall's time for load. So each stall paused more.

**Fix.** All that starve are paused in one step. A turn with no time to read gives them `Portion::Count`: the socket stops filling, and its drops are numbered at once.
The socket then reports what waits in it as dropped, so that no message gets a later one's number (`hawser-io`, `take_drops`). A stall is now the longest time between two readings of the clock.
A sender that is past a stall, and has its core, sheds what starves and pauses nothing for that. A full thread numbers a stream that is 60 ms past its deadline, whatever held it up. A run of shed messages gets one line.

**Tests.** `a_sender_that_has_no_time_to_read_its_sockets_still_numbers_nearly_all_in_time` (about 14,000 late reports before, and 300 to 1,300 now), `stalls_do_not_cost_more_and_more_at_a_sender_that_is_just_full`
(22% missed before, and 15% now, of which the stalls cost 11), `an_overloaded_sender_reports_the_losses_of_a_stall_in_time` (for the rule of the 60 ms: 400 to 1,300 late reports without it), and
`datagrams_that_wait_while_later_drops_are_taken_count_as_dropped`. The figures without the fix are from the same scenarios, played with those builds. Cause 4 has no test.
The simulated thread follows the gateway's new steps.

**Real processes,** with release builds that also wrote a trace. Other work ran on the machine, and the timing was spoiled in every run. Safety held in all. The first runs shared their cores with builds.

| build, in the order played | case | core's share after the peak | % of commands missed | whole videos | late reports; latest, ms |
| --- | --- | --- | --- | --- | --- |
| 05bc39f0, three runs; the first had to share its core throughout | `overload-deep` | 0.3; 0.7; 0.9 | 16; 0; 12 | 0 to 2 | 38,260; 40,186; 439,581; up to 3,268 |
| 99ec7fc5 | `-deep` | 0.7 | 14 | 0 | 266,048; 1,075 |
| causes 1, 2 and 4 | `-deep`; `-crowded`; `-collapse` | 0.8; 0.65; 0.9 | 0; 0; 19 | 1 to 2; 1 to 3; 0 | 15,505; 25,061; 35,347; up to 300 |
| all five | `-deep`; `-crowded`; `-collapse`; `-sending` | 0.5 | 0 | 3 to 5; 7 to 14; 10 to 16; 30 to 33 | none |
| 05bc39f0 | `-deep`; `-crowded` | | 0 | 4 to 7; 16 to 20 | 920; 88; up to 122 |
| 2b92335 | `-deep`; `-crowded` | | 91; 2.6 | 0; 0 to 27 | 1,008,615; 1,197; up to 3,008 |
| all five | `-deep`; `-crowded` | | 0 | 1 to 5; 17 to 25 | none |

In `stalls-sending`, the draft without cause 5 paused streams after two stalls, and missed 0.76%. With it there was no alarm, and 0.012% missed. One crane missed 0.106%, which still breaks P34.
In two of the first runs, all three relays were overloaded just after the peak, and commands missed for 0.45 s. They shared their cores with builds, and it did not happen on the idle ones.

**Cost.** A `shed` line can come 300 ms later, and a process that is killed loses those. A sender that is just full reports more losses of a long stall late (about 250 against 140), since it no longer pauses streams for it.
An overload that begins with a stall can be paused up to 400 ms later; it is shed meanwhile.

**Tried, and left out.** The rule of the 60 ms on a thread that is not full too: stalls of 140 ms then cost 17% where they cost 13%, and most late reports stayed.

**Still open.** The four expected failures. On the slowest cores here, a quarter of one is not enough for the control packets and commands of 48 cranes, and commands then miss throughout.

## The attack on the third fix

**Numbers.** No wrong number was found. By reading: a close, a reload that keeps the socket, a new epoch, a pause by the peer, a refused filter, and the runs of `shed` in two-way UDP.
A stream that gets only a count stays in the list for the next turn, with any adapter, so none stays discarding or unfed.
`each_message_keeps_the_number_of_its_place_through_pauses` is new. It floods eight gateways of a real sender that is stopped again and again. With the drops left out that are taken before a backlog, it failed three times of three.
It passed 18 times of 18, three at once on two busy cores. It cannot force a pause, and it hardly reaches a resumption with a socket that is not yet empty. Only the unit test covers that.

**One small fault, mended.** If the last read of a paused socket was a full batch, the socket was empty, but still counted what it read as dropped. The first messages after the pause were then lost, with their numbers.
Test: `a_socket_that_is_found_empty_counts_no_later_datagram_as_dropped`.

**The simulated thread was too kind.** A stream that ran again sent the messages that the kernel had dropped meanwhile. They are now lost, as in a gateway. No limit was changed.
`stalls_do_not_cost_more_and_more_at_a_sender_that_is_just_full` then misses 15.7%, and may miss 19. Its seeds give 12 to 20% each, so a change to the sender can tip it.
The simulator still feeds such a stream as soon as it has messages, where a gateway waits for 15 ms.

**Frequent stalls hide no overload.** Stalls of equal length renew the excuse each time. But with 26 and 40 cranes, and stalls of 15 to 40 ms in each 60 to 400, the sender paused in every run, and delivered within a point as much as 05bc39f0, or more.
With the first seed, 40 cranes kept 7 videos whole against 13 in one pattern. With three more seeds they kept 11 or 12, against 6 to 12.

Not tried: stalls together with an overload on real processes, and the new tests in virtual time with each rule taken out.

**Second reading** of the fix for a pause that ends on a full batch: no fault, by reading only.

## A command waited for two turns

**How it showed.** The outside check found it: on slow cores, 2 to 5% of the commands missed in `overload-crowded`, `-collapse` and `-deep`, with nearly all video paused. [Slow cores](../../runs/slow-cores.md) has the traces, the trials and every run.

**Cause.** A turn took only the streams that had messages when it began. On a shared core it then reads the paths for 10 to 15 ms. A command that came in that time waited for the rest of that turn, and for most of the next.

**Fix.** A late turn also looks at the slow streams of high priority that had messages in the last one (`expect_urgent_messages`). One that has none is dropped from that list, so idle streams cost nothing.

**Test.** `a_command_that_comes_during_a_late_turn_does_not_wait_for_the_next`: 0.6% miss, against 3.0% in its scenario with the rule switched off. The promise is 0.1%, and that assertion is an expected failure.

**Real processes** were too noisy to prove it. In six pairs, fewer commands missed with the rule in four (0.1 to 4.1% against 2.3 to 7.1%), and more in two (9.5 and 60% against 2.1 and 4.8%). The checker was starved in the last pair.
In seconds with turns of 32 to 39 ms, about 40 of 2,400 commands missed in builds with the rule, and 116 without. But more of their seconds had turns of over 40 ms: 20 of 96 against 8 of 90. It is not shown that the host alone did that.

**Cost.** A late turn reads some sockets that are empty, and takes commands in smaller batches. A stream with less than one command in a turn gains little. At first nobody had attacked this fix.

## The attack on real processes

By a black-box test, at 68912aa6. With the late turn's look at urgent streams, safety held in overloads with reloads. The timing was too noisy to judge more.

**Is that look worse on real processes?** The last check missed more commands in `overload-deep` than the one before it. So the final build and one without the look were played in eight pairs, four runs at a time.
That overloaded the host: all were spoiled, and missed 40 to 100% of the commands. The look was better in five pairs and worse in three. It is kept, on the evidence of virtual time alone.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
It changed little here. With a quarter of its core, a sender still misses 0.7% of its commands, reports 35 losses late, and keeps no video whole. A turn of 4 ms, a rest of 6 ms, a target of 95% and strict order each kept none whole either. A path sends only one burst each time that the thread has its core, and no line can mend that.

## Shorter late turns, tried and taken out

- A late turn with commands read paused streams for 2 ms in place of 6. With a quarter of the core, the worst of eight seeds kept 99.8% of the commands in place of 99.4%. But `a_sender_that_loses_most_of_its_core_reports_the_first_losses_in_time` then had up to 260 late reports, where its ceiling is 20.
- With a second look at the commands in a long turn too, 16 seeds kept 99.9%. But two seeds of eight then reported over 3,000 losses late.
- It gained nothing to flush sooner, or to limit the time for reading.

## Since then

There was no time for another fix. The changes at the receiver left the figures of its expected failures as they were.

[The README](../../../README.md#known-issues) lists it.

## With measured room

[The new rule](../../decisions/measured-room.md) takes a sender's first step by what it has numbered. Its expected failures remain: a path sends only one short burst whenever the thread has its core.

[Longer bursts](../../decisions/the-usual-share-of-a-core.md#bursts-that-cover-a-wait-for-the-core) now mend that for a connection with no commands. Beside commands they cost those too much.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A sender becomes overloaded | Its alarm can take 3 s | Watch its processor time too |
| An overloaded sender has a small share of a slow core | It reports losses up to 360 ms late, can miss up to half of its commands, and may keep no video whole. With too little even for control packets, it loses everything. One that is 95% busy reports a few losses late after a stall | Give it cores of its own |
