# D2. A passing stall pauses streams, which costs more than the stall

Status: fixed

**How it showed** (at 2b92335). With one stall of 80 ms in each second, a receiver misses 10.75%, against 7.27% with no pauses. A sender with stalls of 10 ms in every 40 pauses five times and misses 0.64%, against nothing.
On real processes a centre that was 65% busy paused video for 972 ms.

**Cause.** `endpoint/overload.rs` acts after 100 ms of growth, or 200 ms above 15 ms, and does not ask whether any message is missed. A pause then lasts 400 ms or more, and takes up to 60% of the streams.

**Fix.** The thread remembers the longest time that it was kept from its core in one of its last 16 intervals. For its first 400 ms behind, that much of the wait does not count, unless streams are paused already.
So one stall of 80 ms is excused. A core that is shared for good is excused only by what one interval loses, so it is met nearly as soon as before.

**Tests.** `a_stall_in_each_second_pauses_nothing_beside_commands` fails without this rule: 6 to 8 alarms, and 11 to 13% missed against 7.5%.
`a_stall_in_each_second_pauses_nothing` and `short_stalls_that_cost_no_message_pause_nothing` failed before, and pass with the fixes of D1 alone.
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

**The first case on real processes still fails,** so this is fixed only in part: see [the record](promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903). In the simulator, a stall of 100 ms in each second still makes a receiver with 16 cranes pause.
They miss 21%, against 30% at 2b92335. The second fix mends that.

A stall between two turns now has a test, which fails without its rule: `a_gap_between_two_turns_is_a_stall_only_as_far_as_input_has_waited`.

## The second fix

The backlog outlasted the 400 ms, because the senders took the sockets' overflow for loss and the receiver worked through all that was stale. [D1](bug-D1-deferred-connection-never-catches-up.md#the-second-fix) has the fix and the runs on real processes.
`a_stall_in_each_second_pauses_nothing_on_a_nearly_full_thread` now passes: no alarm and 9.0% missed, for stalls that take 10% of the time. It had 15 alarms and 24%.

## The attack on the second fix

See [D1](bug-D1-deferred-connection-never-catches-up.md#the-attack-on-the-second-fix). With f3b750cf, `stalls-receiving` and `stalls-busy` raised no alarm on the quieter machine, but still missed 0.8 and 0.9%.
