# KD9. A desk that has left a dead crane cannot be released

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes.

**How it showed.** A crane died under its driver, and the desk got another of the same host. Each release there was `unconfirmed`, although the desk had stopped.

**Cause.** The host waited for the dead crane's word on the former drive, with no limit.

**Fix.** The desk's word is enough. It gives that only when each former crane has answered, or the deadline of its last command has passed.
If the desk has died since, its last word says when that deadline is, and the new crane's word does the rest.

**Cost.** None.

**Test.** `a_desk_that_has_left_a_dead_crane_for_another_of_its_host_can_be_released` and `a_dead_desk_that_had_left_a_dead_crane_for_another_of_its_host_can_be_released`, which failed before.
