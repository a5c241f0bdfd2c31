# D4. An overloaded sender needs seconds to pause enough

Status: fixed

**How it showed** (at 2b92335). At 3.5 times its capacity it pauses only 12% in each step. It needs 3 s, and loses 13% of the commands in seconds 1 to 3.

**Cause.** A sender sheds old messages cheaply, so its wait does not grow, and `excess` in `endpoint/overload.rs` is zero. Its intervals are as long as its turns, 100 ms, but count as 25 (`endpoint/load.rs`).

**Fix.** The streams that starve in [a bounded turn](../open/D3-sender-far-behind-pauses-nothing.md#the-bounded-turn) are paused at once, so no step has to be guessed. That replaced a first fix, which sized the step by the length of the wait.
A long interval counts as several. At 3.5 times its capacity no command is missed from 1 s on, and 13 to 15 cranes are whole, where none was.

That broke `a_sender_that_is_always_busy_recovers_too`. In turns of 4 ms, that thread's fixed costs make its 13 cranes look like a load of 94%, so the last one never seemed to fit.
While streams are paused, a thread that mostly sends now takes a turn every 6 ms. The test passes unchanged, and its scenario missed nothing on three seeds.

**Tests.** `a_sender_that_is_far_behind_saves_its_commands_within_a_second`. `a_sender_that_is_far_behind_keeps_some_streams_whole_after_a_second` is for the size of the step, `a_sender_with_a_tenth_of_its_core_raises_the_alarm` for the long intervals,
and `a_sender_that_is_always_busy_recovers_from_a_long_overload` for the longer turn. For real processes, see [D3](../open/D3-sender-far-behind-pauses-nothing.md).

**Cost.** While streams are paused, the others' p99 is 22 ms, where it was 19.

**Tried.** Resuming after 100 ms, or twice as much at a time, left the last crane paused too. Turns of 6 ms at a receiver fell into step with stalls of that period, and kept nothing whole.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

This was on the first fix. What it found is followed up in D3.

The fix of [D2](D2-passing-stall-pauses-streams.md#the-attack) could delay a sender's first pause by seconds, and that is mended in the simulator. **The first case on real processes still fails,** and is shared with D3, as is the expected failure. On real processes see [D3](../open/D3-sender-far-behind-pauses-nothing.md#the-attack).
**`overload-sending` was worse with these fixes than without,** also after the peak, and not all of that is explained: see [the record](../../runs/promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).
The attack on the second fix is in [D3](../open/D3-sender-far-behind-pauses-nothing.md#the-attack-on-the-bounded-turn).
