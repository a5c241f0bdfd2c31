# Two clocks cannot show every pause (N18, CL3, CL4, WA1, LH1, N20 and the rest of WA2)

Status: a limit

**The guarantee.** While only one end's clock stands still, each late message is named or stays unchecked. If both stand still within 2 s, or between two echoes, a message can be silently late by the shorter pause.
The last row of the table in `docs/clocks.md` is the exception to the first sentence.

**Proof.** With *r* and *s* for the time that the receiver and the sender have hidden, an echo shows *s* − *r* less the delay back, and a heartbeat *s* − *r* plus the delay forward.
Lower *s* − *r* by *d* for a while, add *d* to the way forward and take *d* from the way back, and no sample changes. So two stopped clocks give the samples of some day with no pause, and a receiver names the messages of both days or of neither.
A rule only moves cases between silent (N18, CL3, CL4, WA2) and needless (WA1, LH1, N20). That does not prove today's line to be the best, but every simpler or stricter rule that was tried is worse:

| rule | 1,000 days of pauses in turn: silent days, messages | 400 days with none: needless | `edge/jitter-spells` misses |
| --- | --- | --- | --- |
| today's, with or without the fix of WA2 | 1, 13 | 9,613 | 0.043% |
| forgive nothing | 1, 7 | 259,573 | 4.7% |
| one later echo forgives | 159, 1,032 | 9,602 | 0.043% |
| one rule of 30 lines for `forgive` and `shift.rs` | 1, 34 | 10,086 | 0.044% |

The last fails 6 of 65 tests of pauses, three of them in safety. The third left nothing silent on 500 days with pauses of the receiver alone, so the rules beyond it serve only pauses of both ends.
Without `look_for_rise`, LH1's 125 needless reports go, but the silent days rise from 1 to 5 of 300. These figures are from a review of d1d6d5e9 (a model), and were not measured again.

**So `clock/` is left alone.** The cure is a local witness: `ptp_kvm` and `ptp_vmw` give the host's clock, whose lead `elapsed.rs` could count as sleep. That needs a real hypervisor to test. Relays are no witnesses, since they may lie.

**Tests.** The expected failures and ceilings of N18, LH1 and N20 stay, so that none gets worse. So do the scripts of CL3, CL4 and WA1.

[The manual](../../../docs/limits.md#wrong-answers) lists it. The rest is the record of each case.

## N18. Hidden pauses of both ends can make messages silently late

[The check was replaced](../../decisions/brackets.md).

Found by `random_pauses.rs`.

**How it showed.** Ten patches left whole runs of messages silently late on some days, and the test excused others by a formula.

**Cause.** One later echo could confirm a delivery, and a pause of the sender makes that echo look better than it is.

**Fix.** Every echo from before a message's send to after its hand-over must confirm it. The test now excuses nothing. Seeds 506,666, 802,750, 802,800 and 812,279 failed it before.

**What no fix can mend.** With *r* and *s* for the time that the receiver and the sender have hidden, an echo shows *s* − *r* less the delay back, and a heartbeat *s* − *r* plus the delay forward.
Lower *s* − *r* by *d* for a while, add *d* to the way forward and take *d* from the way back. No sample changes. So these have a harmless twin with the same samples:

| late by *d* | its twin | the price of naming both |
| --- | --- | --- |
| Both ends hide *d* between two samples, as in a cut of the only path | any day | every message |
| The receiver hides *d* as the way forward grows by *d*, and the sender as it shrinks, within 0.8 s | a short queue on the way back | 3.8% of `edge/jitter-spells`, in a trial |
| Both hide *d* in turn within 0.8 s, and the heartbeats' jitter covers that | jitter | the same |

**Traced and mended.** The first form of the new check left 18 messages silently late on seven of 1,500 days. Each day had a pause of the receiver of 2 to 4 ms, on paths with 2 ms of jitter, and then one of the sender.
The samples showed those plainly, so they were faults, and [the means now find them](../../decisions/brackets.md#pauses-that-are-hardly-longer-than-the-jitter). All seven are in the tests.

**Still open.** Such pauses can stay unseen, mostly if the way forward has grown in the last 0.8 s: on seeds 3,002,623 and 3,017,237, 56 messages are up to 1 ms late. The means do not count there, since a spell of jitter that ends moves them alike.
Letting them count far above the recent floor made `edge/jitter-spells` miss more, so it was not kept. That is a choice, and no proof.

Fresh days with the final check, from seed 8,000,000, have four more with a silence. Their samples were not traced, so they are not shown to have a harmless twin.
The old check leaves as many on them. A fifth, seed 8,003,953, was mended with [VJ1](../fixed/VJ1-pauses-in-turn-inside-a-forward-queue.md). The table is from before that.

| days | seed: messages, and how late |
| --- | --- |
| 6,000 with pauses in turn | 8,001,470: 4, by 0.8 ms. 8,005,491: 6, by 0.2 ms |
| 1,500 with any pauses | 8,001,181: 1, by 0.06 ms. 8,001,232: 28, by 0.3 ms |

Their pauses fit the rows above. On 8,001,181, both ends hide time during one cut of the only path. On the other three, the receiver hides 1.1 to 2.5 ms under 2 ms of jitter, and the sender follows within 0.4 s.
Two later days have pauses of both ends in such a cut too: 9,001,490 (4 messages, by 9.5 ms), the only one of 3,000, and 9,101,426 (5, by 0.6 ms).

A message that is never named also counts as checked. `no_late_message_counts_as_checked_before_it_is_named` holds the others to that number's promise.

**Tests.** All of `random_pauses.rs`. `short_pauses_in_turn_on_a_route_that_has_just_grown_do_not_cover_each_other` is expected to fail. The sweeps excuse nothing, so they fail on such a day and print it.

## CL3. Pauses in turn around a queue

Found by the outside test of clocks (a model).

**How it shows.** The radios are 45 ms slower forward for half a second. The receiver is paused unseen for 45 ms as that begins, and the sender as it ends. The messages between are 70 ms old, and are not named.

**The first proof was too wide.** In the script both routes grow at one instant, so the slower path still has 15 ms of quick packets on their way when the pause begins. A heartbeat among them seems quicker than ever, and no queue does that.

**Fix.** If the echoes fall just at such a heartbeat, nothing is forgiven for 0.8 s (`clock/quick.rs`). The script then held in 12 of 20 runs on a busy machine. The outside test saw none of 10 hold.

**Cost.** None was seen: 1,000 fresh days with no hidden pause, from seed 9,000,000, name 27,601 messages needlessly before and after.

**Proof for the rest.** Heartbeats are 20 to 60 ms apart, so often none is in those 15 ms, and with one path none can be. Then the heartbeats show no change, since each pause cancels a change of the route. The echoes are 45 ms short for half a second.
A queue of 45 ms on the way back gives the same samples, and there every message is on time. So a receiver names both or neither, and to name both breaks the 99.9% on days with no pause. It is the second row of N18.
The failing runs were not traced one by one. Data packets give the clock no samples, and to time them too was not tried.

**These messages also count as checked.** That number comes from the same samples. To keep it short of them, it must stop for the rest of the epoch at each short queue on the way back that exceeds a message's time left, or those messages must be named.

**Tests.** `one_quick_heartbeat_of_a_slower_path_tells_pauses_in_turn_from_a_queue_on_the_way_back` fails without the fix. [The script](../../../tests/open-bugs/clocks/cl3-pauses-in-turn-around-a-queue.py) is expected to fail.

## CL4. Late while no report gets back

**Found by** the outside test of clocks (a model).

**How it showed.** Every way back was cut. Then the receiver alone was paused unseen for 45 ms, and the routes grew as much. About 2,400 messages came at 70 ms of 60, and none was named.

**Cause.** The check spoke only when it found a fault, so an unchecked delivery looked like a checked one.

**Fix.** Each adapter tells [how far is checked](../../decisions/checked-marks.md), and that number stands still while no report gets back. By default the log says `unchecked` after 2 s.

**The second fix.** The first proof overlooked the heartbeats that are on their way over a slower path as the routes grow. They seem quicker than ever, and the next ones do not.
If no report is answered for 0.8 s after that, all that is unchecked is named, and again every 0.8 s until one is (`clock/quick.rs`). The script then held in 14 of 20 runs. That is about the chance that a heartbeat, one in 20 ms, is within its 15 ms.

**Cost.** A path that is really quicker than ever for one moment, while no report gets back, has all messages named until the way back returns.

**Proof for the rest.** With no such heartbeat and no report answered, the receiver reads the same stamps at the same times as on a day with no pause and no longer route. To name one is to name every message of `promises/no-feedback`.
So a program that reads only `late` reports, as the script does, still learns nothing until the way back returns. [The manual](../../../docs/limits.md#wrong-answers) says so.

**Tests.** `after_one_quick_heartbeat_late_messages_are_named_although_no_report_gets_back` failed before the second fix. `program/clocks/marks.rs` cuts the way back behind a bare and a framed gateway, a ring and the linked library. C, Python and GStreamer each have a test that the number advances.
With `checked = true`, and a judge that reads kind 10, the mark stayed short of all 2,400 late messages of the script, in 2 of 2 runs.

## WA1. A forward queue just after a short one back brings needless `late`

It is a regression of 66cbb732

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** There is no pause. A queue of 20 ms stands on the way back for 0.12 s, and then one of 15 ms forward for 0.2 s, four times. With a steady latency of 50 ms, 64 to 85 of 700 messages are named, in 6 runs of 6. The build before names none, and c538f867 up to 23.

**Cause,** by reading. `mirrored_step` in `clock/queues.rs` no longer forgives every dip of under 200 ms. A masked pause of the receiver and a plain one of the sender give these same samples.

**Fix.** None was tried. The change stays, since the bound left that pause silently late, which is worse.

**Test.** Its script is expected to fail.

## LH1. Jitter on the fibre is taken for a pause, and hundreds of messages are named as late

**Found by** 2,000 random days at the port, from seed 940000. Two had no pause and no delay over 50 ms, but 257 and 247 messages were named as late, which is 0.5%. c538f867 names none.

**Cause.** Near a sign of a pause, [the check](../../decisions/brackets.md) forgives no short echo for 0.8 s. Two such signs were read from one path's heartbeats alone, against an estimate of the jitter that lags behind a spell.

- Day 941573: a lucky heartbeat on 5G lowered the bound by 2 ms. The fibre's next good echo restored it, and came with a heartbeat that jitter had delayed by 9 ms. That counted as a pause of the sender.
- Day 940355: by chance, the fibre's heartbeats became about 20 ms quicker as one echo became as much slower. That counted as a shift.

On both days the heartbeats of 5G stayed level, and a pause would have moved them.

**Fix.** A rise counts only as far as another path's heartbeat has risen too, if one has come that was written late enough. A shift is none if all heartbeats of another path lie within half of it (`clock/queues.rs`).

| in virtual time, on seeds that were not used to choose the rules | before | after |
| --- | --- | --- |
| 1,500 port days with jitter on the fibre, from seed 960000: named as late | 2,346 | 133 |
| of those days, with over 0.1% named | 8 | 1 |
| 3,000 days of pauses in turn, from 9500000: silently late | 37, on four days | the same |
| 3,000 days of any pauses: silently late | 0 | 0 |

**Tests.** `found/LH1-*` in `crates/hawser-sim/tests/`.

**Cost.** If another path's route changes with a pause, and by as much, these two signs are lost. The pause's short echoes are still judged as usual.

**Left.** On day 975486, the fibre's delayed heartbeat still overtakes every other that could belie it, and 125 messages are named. With one path there is no witness at all.
The sign would have to wait for the slower paths, or be taken back. There was no time to try that. Expected to fail: `a_first_spell_of_jitter_is_not_taken_for_a_pause_of_the_sender`.

### What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Strong jitter begins on the quickest path | Rarely, messages of the next 0.8 s are named `late` although they were on time | Set `clock_error` |

## N20. Busy hosts make a few messages be named as late that were on time

With [the new check](../../decisions/brackets.md), the test's busy sender has under 0.001% named needlessly on its eight seeds, in place of 0.048%. The aim is 0.002%, which two of 16 further seeds still missed, with up to 0.016%.
The kernel's time of a report's arrival was tried again, and gained nothing on 24 seeds. Real processes were not measured again.
A route with jitter that becomes shorter names nothing: `a_route_with_jitter_that_becomes_shorter_than_ever_makes_no_message_be_named_as_late`. The rest is the earlier record.

**How it showed.** `scale/250-cranes-trunked` filled 32 cores to 85%, and [the second check](../../decisions/checking-deliveries-again.md) named 1 to 2% of its messages. No clock had paused. The aim is under 0.002%.

**Cause.** A trace of 30 streams on five cores showed two parts.

1. A report waits in every thread on its way. The quickest took 0.4 ms longer than the fibre, and the median 2.8 ms, of which 0.8 ms were in the sender's socket. The bound comes from the quickest ever,
   and often no report of the next 0.8 s is as lucky. So nine in ten corrections were of 0.5 to 1.5 ms.
2. So small a correction should name next to nothing. But the messages that wait behind a loss are delivered together, and were remembered as one run with the time that its oldest had left. A named run had 27 messages on average.

**The second part is mended.** Near the deadline, a run now ends when the time left changes. That changes no packet and no delivery.

| named though on time | before | finer runs | and the kernel's time, not kept |
| --- | --- | --- | --- |
| real processes, 30 streams on five cores, two runs of 900,000 messages | 2,204; 3,672 | 114; 232 | 192; 56 |
| simulated, a sender that loses its core for 4 ms of each 17: four seeds of 150,000 together | 5,439 | 1,027 | 62 |
| the same, on the eight seeds of the test | 1.32% | 0.27% | 0.018% |
| the same, the mean of 19 seeds | not run | 278 ± 60 | 14 ± 5 |
| lost in those runs | not run | 3,711 ± 498 | 4,552 ± 516 |

The 250 cranes were not measured again on a quiet machine.

**Tried, and not kept.** In commit 72ff42a1, the sender leaves its own wait out of each echo. That is the sample that an idle sender would have taken, so the proof is the same.
The tests of pauses pass, if a simulated host that was paused gives the time of the read. But the misses in all did not fall, and it is not known whether the added losses are luck.
It also changes every simulation with a thread, and `stalls.rs` and `overload.rs` were not run to their end. Settle those two points, and then restore it.

**Two causes went with [the old check](../../decisions/checking-deliveries-again.md#three-limits-for-a-later-echo).** It suspected a step even when a fall was only its allowance for jitter: 563 needless reports on one seed of `congestion/flapping-route`.
And each correction reached on until the echoes rose, for up to 0.8 s, so small ones could overlap and add up. One now reaches only to the next tick's echo, whose gain was not measured by itself.
Seed 4,200,021,596 of the swarm still has about 100 commands counted as missed after a restart, with either check. They seem to be needless reports, and were not traced.

**What is left.** A wait in a relay that lasts 0.8 s is a queue on the way back, and [no receiver can tell that from a pause](N17-false-late.md). Its share was not measured.
The ends' own waits are not proved to be unavoidable.

### A reserve, tried and not kept

With 48 to 60 streams on ten cores, corrections covered two thirds of the time, and most were of 0.5 to 1 ms. In two thirds of that time the best echo was good enough, but no second one agreed. Nearly all named messages had under 1.5 ms left.
They were a twentieth to a third as many as the lost ones, so they are never the larger part of the misses.

Commit 212d5c72, "Try a reserve in the clock bound, and keep every lasting rise", lowers the bound by each small shortfall, and halves that every 30 s. A hole is then given up that much sooner.
Eight runs of 15 s on real processes each had all four rules, on a quarter of their streams, with 3 million messages for each rule. The committed form also limits the reserve to the path's jitter, which these runs did not.

| | lost | named needlessly | both |
| --- | --- | --- | --- |
| no reserve | 2,252 | 245 | 2,497 |
| the reserve | 2,298 | 6 | 2,304 |
| with 0.5 ms more | 3,357 | 11 | 3,368 |
| the reserve, with up to 0.75 ms less of the guard | 3,217 | 45 | 3,262 |

So it meets the aim, but only moves the misses: without the one overloaded run, the first two rows have 904 and 947. And `edge/jitter-spells` missed 0.031% in place of 0.022%, which breaks its limit.
The kernel's time was played again too, on 14 seeds of the test: 30 were named in place of 187, and 3,297 ± 840 lost in place of 2,044 ± 443.

**The next step** is to keep the reserve only while either end's thread is loaded, and to find why the kernel's time adds losses.

**Test,** expected to fail: `reports_that_wait_at_a_busy_sender_make_no_message_be_named_as_late`.

### What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The ends and relays are nearly full, and messages are lost | A few messages that waited behind each loss are named `late` too: about 0.3% of all, when 2% are lost. A relay's wait looks just like a pause, so not all of that can be avoided | Leave the hosts more room, or set `clock_error` |

## All the known histories

Each gives the same samples as a harmless one. [The manual](../../../docs/clocks.md#what-two-clocks-cannot-show) sums them up.

| late by *d* | looks like |
| --- | --- |
| Both ends hide *d* between two echoed reports: within a round trip, or during a cut of every path | no pause |
| The receiver hides *d* as the way forward grows by *d*. Within 0.8 s, the sender hides *d* as it shrinks again | a short queue on the way back |
| The receiver hides *d* as a short queue on the way back shrinks by *d*. The sender hides *d* as the way forward shrinks by *d* | a forward queue that drains |
| Both ends hide *d* in turn within 0.8 s, and the jitter of the heartbeats covers that | jitter |
| The quickest path is cut. The receiver hides *d* as every other path becomes slower forward by *d*, and quicker than ever back by *d* | only the cut |

A few other pauses of both ends can go unseen too, mostly if they are of about the jitter, of under three times the jitter on a way forward that has just grown, or within 50 ms of the start of a forward queue.
