# D2. A passing stall pauses streams, which costs more than the stall

Status: fixed

**How it showed** (at 2b92335). With one stall of 80 ms in each second, a receiver misses 10.75%, against 7.27% with no pauses. A sender with stalls of 10 ms in every 40 pauses five times and misses 0.64%, against nothing.
On real processes a centre that was 65% busy paused video for 972 ms.

**Cause.** `endpoint/overload.rs` acts after 100 ms of growth, or 200 ms above 15 ms, and does not ask whether any message is missed. A pause then lasts 400 ms or more, and takes up to 60% of the streams.

**Fix.** The thread remembers the longest time that it was kept from its core in one of its last 16 intervals. For its first 400 ms behind, that much of the wait does not count, unless streams are paused already.
So one stall of 80 ms is excused. A core that is shared for good is excused only by what one interval loses, so it is met nearly as soon as before.

**Tests.** `a_stall_in_each_second_raises_no_alarm_beside_commands` fails without this rule: 6 to 8 alarms, and 11 to 13% missed against 7.5%.
`a_stall_in_each_second_raises_no_alarm` and `a_senders_short_stalls_cost_no_message` failed before, and pass with the fixes of D1 alone.
The simulator stops a thread only within a turn, so no test has a stall between two turns.

**Real processes.** The outside check's `stalls-busy` was played once, beside the code before these fixes, on a machine with over twice as many busy threads as cores. Both were overloaded from the start, and missed about 90% of the video. Safety held. It must be played again on idle cores.

**Cost.** An overload that begins with a stall is met up to 400 ms after it.

**Tried.** At first any long interval counted as a stall, and so did an idle thread's sleep. An overload from idle then lost 10% of the commands. A gap between turns now counts only as far as input has waited.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

**The fix could hide the start of an overload from a sender.** In `overload-sending` on real processes, the alarm came after 0.4 to 4.3 s in four runs of seven, and up to 21% of the commands missed.
Without these fixes it came within 120 ms in all nine runs. That machine stalled often, which is a likely cause. A sender's wait grows mostly at the start of an overload, and a recent stall was taken off just that.
In the simulator, a stall of 80 ms delayed the alarm from 375 to 625 ms.

A stall leaves a sender no queue after one turn, so the excuse now holds only for a thread that mostly receives. `a_stall_does_not_hide_the_start_of_an_overload_from_a_sender` fails without that.
**Real processes have not confirmed it.** Five runs of a slower debug build with this change raised the alarm after 0.14 to 2.6 s, so there may be a second cause.

**The first case on real processes still fails,** so this is fixed only in part: see [the record](../../runs/promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903). In the simulator, a stall of 100 ms in each second still makes a receiver with 16 cranes pause.
They miss 21%, against 30% at 2b92335. The second fix mends that.

A stall between two turns now has a test, which fails without its rule: `a_gap_between_two_turns_is_a_stall_only_as_far_as_input_has_waited`.

## The second fix

The backlog outlasted the 400 ms, because the senders took the sockets' overflow for loss and the receiver worked through all that was stale. [D1](../open/D1-deferred-connection-never-catches-up.md#the-second-fix) has the fix and the runs on real processes.
`a_stall_in_each_second_raises_no_alarm_on_a_nearly_full_thread` now passes: no alarm and 9.0% missed, for stalls that take 10% of the time. It had 15 alarms and 24%.

## The attack on the second fix

See [D1](../open/D1-deferred-connection-never-catches-up.md#the-attack-on-the-second-fix). With f3b750cf, `stalls-receiving` and `stalls-busy` raised no alarm on the quieter machine, but still missed 0.8 and 0.9%.

## A nearly full thread

**How it showed.** `stalls-receiving` missed 18% at e49cb26a, with pauses of seconds, and 2.5% at 99ec7fc5 beside it. That looked like a regression.

**It was not one.** The speed of this machine's cores changes by a factor of two within minutes: the same calm load took 23% of a core in one run, and 51% in another. The case fills 60 to 98% of a thread accordingly.
In four runs in a row, 05bc39f0 missed 5.7%, 99ec7fc5 37%, f3b750cf 2.9% and 05bc39f0 5.1%. On a fast core, 05bc39f0 missed 0.03% of `stalls-busy`, and 44% on a slow one.
The simulator shows no added traffic (a wire ratio of 3.14 against 3.16) or work (0.62 cores against 0.61) for such a load. A real centre's profile is flat, also after a stall.

**But the centre's traces showed a bug,** which made a slow core cost so much. A nearly full thread has to shed to work off a stall, and what it sheds counts as growth. So a stall of 31 ms paused 12 of 31 streams.
From then on the thread counted as full, and no stall was excused at all. One of 26 ms paused 19 more. So each stall renewed the pause. The excuse also missed the first 25 ms of a stall between two turns, and all of one by the hypervisor.

**Fix.** `endpoint/recovery.rs`. A stall is one step of a turn, or a gap between two with input waiting, of over 10 ms. If the thread had kept up until then, it pauses nothing until it has caught up. A full one takes only its smallest step, and only if the wait grows.
That ends after 400 ms, or when the wait has grown by three times the stall's length. It sheds as before meanwhile.

**Tests.** Both were played as scenarios with the rule switched off. `recovery.rs` has a unit test for each limit.

| test | without | with |
| --- | --- | --- |
| `frequent_stalls_raise_no_alarm_on_a_thread_that_is_all_but_full` | 11 alarms, 16% missed | none, 2.2% |
| `stalls_hardly_add_to_the_alarms_of_an_overloaded_receiver` (13 alarms with no stalls) | 30 alarms | 16 |

**Real processes,** in turns, on ten cores of a busy machine. Timing was spoiled in every run, and **P34 held only on the fastest cores:** once with the fix, and three times at 05bc39f0. With no alarm the rule does nothing.
"Busy" is the centre's share of its core in the first second, before any stall. The drafts are those under "Tried".

| case | with the fix: busy, video missed, alarms | without |
| --- | --- | --- |
| `stalls-receiving`, first draft, against its own build | 80%, 7.7%, 32; 94%, 9.5%, 90 | 81%, 15%, 186; 91%, 11%, 156 |
| `stalls-busy`, second draft | 71%, 0.16%, 0 | 74%, 0.03%, 0 |
| `stalls-receiving`; `stalls-busy`, third draft | 58%, 0.15%, 0; 79%, 0.04%, 0 | 58%, 0.23%, 0; 69%, 0.006%, 0 |
| the same, as it is | 70%, 0.05%, 0; 76%, 0.05%, 0 | 62%, 0.01%, 0; 65%, 0.15%, 0 |
| `stalls-receiving` again | 54%, 0.09%, 0 | 58%, 0.90%, 0 |
| and with the fixes of D3 | 53%, 0.015%, 0 | 65%, 0.008%, 0 |

In three pairs of `overload-receiving`, commands missed 0.65, 0 and 0.21% with the fix, and 0, 0.11 and 0.17% at 05bc39f0. Four seconds of 15 had no whole video, against three. The alarm took 483 to 610 ms, against 107 to 305.
In a last pair, with the fixes of D3, no command missed against 0.19%, and the alarm took 92 against 75 ms. Both had a second with no whole video.

**Cost.** An overload that begins with a stall is met later, by a few times the stall's length. On that machine it was about 300 ms.

**Tried.**

- To shed all bulk until the queue is gone. It lost more (8.6% against 2.3% with stalls of 45 ms), and no less from 100 ms after a stall. Four real runs with and without it missed 1.9 to 28%.
- First draft: to take any turn of over 10 ms for a stall. An overload begins with such turns, and one seed then lost 1.2% of its commands.
- Second draft: no limit on the growth. In four real runs of `overload-receiving` the alarm took 96 to 692 ms, and 0 to 20% of the commands missed. 05bc39f0 had 92 to 313 ms, and 0.04 to 12%.
- Third draft: no step at all on a full thread. In three such runs, 10 seconds of 15 had no whole video, against 5. Commands missed 0 to 1.0%, against 0.1 to 9.4%.

What a nearly full thread still misses after a stall is [D1](../open/D1-deferred-connection-never-catches-up.md).

## The attack on the recovery

By a separate review, in virtual time only. Receivers with 14 to 24 cranes had stalls of 12 to 100 ms, every 60 to 1,000 ms.

**Found: stalls could hide an overload for good.** A thread that sheds enough catches up just before each stall, so each one began a new recovery.
With 17 cranes and 45 ms in every 200, it missed 20% of the video and 11% of the commands, and raised no alarm. With the recovery switched off it paused, and missed 2.5% of the commands.

**Mended.** What it sheds in recoveries beyond 2% of its input is a debt. Over 30 ms of input, the next stall is no excuse and raises the alarm. One stall alone never does.
`stalls_that_overload_a_busy_receiver_raise_the_alarm` and `a_receiver_that_stalls_overload_keeps_its_commands` fail without that. In the second, 0.6% of the commands miss, against 9.4%.

**Cost.** Such a thread pauses video again: with 18 cranes and 45 ms in every 300, 27% of it misses against 16%. Real processes were not played.

**What is left.** With 16 cranes and 45 ms in every 200, the alarm comes but nothing is paused, and 7% of the commands miss. That is [D1](../open/D1-deferred-connection-never-catches-up.md)'s open part.
Stalls of 60 or 100 ms that cost about their own time raise no alarm, although that can be over 5%.

**Tried.** To refuse the excuse to a thread that is behind in most intervals. One that misses only 3% is that too, and it paused.

**Second reading** of the debt that ends the excuse for frequent stalls: no fault, by reading only.
