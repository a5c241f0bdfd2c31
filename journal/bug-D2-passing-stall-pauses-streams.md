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
