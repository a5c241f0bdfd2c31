# CI7. A host that was drained earlier gives away a crane that it takes

Status: fixed

Found by CI, in the system case `desks-orders-direct-cranes-lose`.

**How it showed.** A host took a crane eight seconds after its drain had ended, and was paused at once. The crane went to a standby, with no command and no `takeover_after`.

**Cause.** A console remembers its turn to leave until its next tick as a controller, and a take did not clear that. So the packet that confirmed the take still said that it yields.

**Fix.** It says that only while its endpoint drains.

**Cost.** None.

**Test.** `a_console_that_was_drained_earlier_keeps_the_crane_that_it_takes`, which failed before.
