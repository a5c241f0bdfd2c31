# I6. Limping controller keeps its crane

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A controller that stood still for 1.5 s in every 3 kept its crane beside a sound standby.

**Cause.** A stall counted for at most 300 ms, and the tick after a long one looked idle, which reset the count.

**Fix.** Stalls form a series, which ends when the controller has been sound for four times as long as a stall, and at least 1.5 s. From the fifth on, they count whole, by the deadline from before them.

**What failed.** Counting all but the first stall whole. Four pauses, each shorter than `takeover_after`, then moved the crane.

**Cost.** The crane moves only at the fifth long stall or later.

**Test.** `a_controller_whose_stalls_are_long_loses_the_crane_too`. It failed before the fix.
