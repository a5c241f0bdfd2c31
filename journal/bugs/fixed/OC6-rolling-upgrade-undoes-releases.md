# OC6. The manual's rolling upgrade took every released crane

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** After a drain, a restart and `take --all`, a crane that had been released was driven again.

**Cause.** No command took only the cranes that a drain had given away.

**Fix.** The procedure ends with `hawser take --taken`, which takes those that another console controls.

**Cost.** One more option.

**Test.** `the_last_step_of_a_rolling_upgrade_takes_no_crane_that_is_released`.
