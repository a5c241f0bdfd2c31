# LH1. Jitter on the fibre is taken for a pause, and hundreds of messages are named as late

Status: fixed in part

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

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Strong jitter begins on the quickest path | Rarely, messages of the next 0.8 s are named `late` although they were on time | Set `clock_error` |
