# KL13. A displaced direct driver was told that it lost video that it had had

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes. The test of the core then showed it with no fault, as QC5.

**How it showed.** Its epoch as a watcher began with 2 to 45 losses, for messages of its drive.

**Cause.** The host began that epoch at the last place that it knew, which may be behind the desk's.

**Fix.** That epoch begins with the first message that is sent after the desk has left its drive, or at the place of the crane's own epoch. The desk numbers the gap by the count.

**Cost.** Such a desk loses the messages that were on their way. If the next driver's copy does not come, their numbers wait until it does, or until that drive ends.

**Test.** `a_former_driver_gets_no_number_for_what_it_may_have_had`, which has the old behaviour as its other case. Both finders' scripts failed before, and hold.
