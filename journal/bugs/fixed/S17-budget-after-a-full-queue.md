# S17. Under a budget, a stream stays on poor paths after a full queue on its best one

Status: fixed

**How it showed.** In seed 1300006927 of the swarm, the best path is slow for 1.3 s. Commands then stayed on a path that is barely in time, and missed 8.4%, against 1.0% at 99ec7fc5. At normal priority they missed 29%, against 3.2%.

**The cause.** The overflowing queue looked like a relay that drops much (K2), which marks the path for 10 s. Under a `budget` a marked path lost its share, however poor the others were. With no data, its loss rate could not fall either.

**The fix** (`schedule/droppers.rs`) applies under a budget, if no other path can carry the stream with under 10% lost or late, and under 1% late.

- A stream of high priority gets both plans, as it does with no budget.
- Any other stream uses the path again once its last hundred packets or so lose little. That is not so for a path that singles the stream out (K3).

**The tests.** `found/S17-*` both failed before. `under_a_budget_a_path_that_has_dropped_is_used_again_if_the_others_are_poor` checks each condition.

**The first case** passes. The commands miss 1.8%, and 6.4% at normal priority. That is still about twice what 99ec7fc5 missed, since the mark holds for a moment after the fault.

**The cost.** In that state a stream of high priority can take up to twice its budget. Any other stream tries a dropping relay again every few seconds, and loses some messages each time. That was not measured.

**What failed.** To excuse a path that has been congested: a queue of 3 ms often overflows with no sign of that.

**Seen on the way.** The same overflow made the path's MTU seem to be 193 bytes until the fault ended, because the probes were dropped too.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

## The attack

A separate review measured that cost, with a relay that drops 30 or 45% beside seven kinds of radio, and budgets of 1.3 and 2. The fix is mostly no worse than 05bc39f0, and often far better.
Beside a radio that loses 2% it missed 1.8% against 1.6%. But both builds were worse than the relay's cut: see [K12](../open/K12-dropping-relay-under-a-budget.md). A relay that drops in pulses was not tried.

**Second reading** of the unit test's fixture: it is sound. One path is poor by lateness and one by loss, neither is marked, and each condition is checked both ways.
