# I2. A drain succeeds with a crane that it has not handed over

Status: fixed

Found by the outside test of control (a model).

**How it showed.** In an outage of 1 s the drain said "can be stopped". The crane then obeyed nobody, beside a sound standby.

**Cause.** It waited only for cranes in the state `own`. To name the others, as 9c558a2c did, still left the exit code at 0.

**Fix.** The API gives [`may_control`](I1-release-confirmed-by-a-takeover.md) as `may_be_own`, and the drain waits for every such crane. If only unheard ones are left, it exits with 3. A console that drains also no longer takes a crane by `take_waiting`.

**Cost.** A crane that is off makes the drain last its whole `--wait` and fail, unless it was last known not to be this console's.

**Tests.** `a_drain_waits_for_a_crane_that_is_not_heard_unless_that_was_anothers` and `a_console_that_drains_takes_no_waiting_crane_by_itself`. Two tests of `spares` had demanded success with unheard cranes, and now demand the code 3.
