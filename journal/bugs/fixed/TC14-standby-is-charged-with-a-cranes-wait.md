# TC14. A standby said `deadline_missed` after its crane had waited for a take

Status: fixed

**Found by** the outside test of the upgrade (a model), as a lead.

**How it showed.** The crane booted and waited, and its controller took it again. The standby, which never had control, then said `deadline_missed`.

**Cause.** [VG3](VG3-a-standby-that-never-had-control-says-deadline-missed.md) excused only the wait before a stream first stood by.

**Fix.** Every wait from standby to standby is excused. While it lasts the standby says `down`, since no other console may be there to say it. It still counts at a console that ends it, and in the service level.

**Cost.** A console that had an outage of its own in the last 70 s gets the excuse only after that time, so that it hides nothing.

**Test.** `a_standby_is_not_charged_with_a_wait_that_another_console_ends`, which failed before.
