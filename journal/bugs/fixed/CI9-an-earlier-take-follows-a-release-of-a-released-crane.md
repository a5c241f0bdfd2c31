# CI9. An earlier take acted after a release of a crane that was released already

Status: fixed

Found by the system case `desks-orders-direct-cranes-lose`, in one of about 50 runs of that family on crowded cores. The cause is from reading its record and the code.

**How it showed.** One host took a crane that obeyed nobody, and another released it 85 ms later. Both were confirmed, and the crane obeyed the first.

**Cause.** Such a crane confirmed a release and changed nothing, so a take that was under way went on.

**Fix.** It counts a new release as a command: it drops its offers, and draws a new challenge.

**Cost.** A later take that has its offer just then fails as `overtaken`. A replayed release can do the same to a take, once.

**Test.** `a_release_of_a_released_crane_voids_the_take_that_is_under_way_and_its_repeat_voids_none`, which failed before.
