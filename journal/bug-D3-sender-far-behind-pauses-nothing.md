# D3. A sender that is far behind pauses nothing, and raises no alarm

Status: fixed in part

**How it showed** (at 2b92335). At 4.5 times its capacity there is no alarm, 72% of the commands of high priority are lost, and 16,000 losses are reported late. A real centre that shared its core with three programs lost 93% of its commands, with no alarm for 7.2 s.

**Cause.** `endpoint/overload.rs` counts only connections whose link is up. With turns of over 100 ms the thread reads every packet too late. So all peers look dead, and nothing is left to pause.

**Fix.** A peer counts as alive if its link was up when the turn began, or if a new control packet of its has been read since 100 ms before that, however old (`connection/pause.rs`).
With [D4](bug-D4-overloaded-sender-pauses-too-slowly.md), at 4.5 times its capacity a sender now misses no command from 1 s on, where it missed 73%, and keeps 11 or 12 cranes whole.
With 48 cranes and a quarter of its core, it misses no command from 1.5 s on.

**Tests.** `a_sender_that_is_far_behind_pauses_its_video`. `a_sender_with_a_tenth_of_its_core_raises_the_alarm` is for the second half of the rule.

**Real processes.** The outside check's `overload-deep` was played once, beside the code before these fixes, on a machine with over twice as many busy threads as cores. So this shows only a direction.
Commands missed 48% against 99.5%. The latest loss report took 415 ms against 5,116. No video was whole in either, and safety held. After the peak, more video was missed: 47% against 34%.

**Still open.** About 3,000 losses are reported late, where 16,000 were. The first turns take over 100 ms, and nothing is paused until two of them have been measured. A mark is also dated when it is written, and not by its messages.
With a tenth of its core, 60 connections' control packets alone are too much, and everything is lost, with the alarm.
The cure is probably a bound on a turn: feed only some connections' bulk in each, and everybody's urgent streams and marks. The worker chooses whom to feed, so that needs a change there. It has not been tried.
Expected to fail: `a_sender_that_is_far_behind_reports_its_losses_in_time`.

**Cost.** None was seen.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

On real processes the fix helps much. In `overload-deep` the commands missed 0.07 and 0.2%, against 94 and 96% at 2b92335, and nothing was missed after the peak in any of the four runs.
So the worse recovery above did not come again in that case. Losses are still reported late, and hardly any video is whole. `stall-lab.py sender 40 0.78 1` still fails: it lost 22% of the commands, against 88%. See [the record](promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).
