# QC10. A direct drive kept its longer deadline for a round trip after a reload

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** A driver's reload shortens a deadline from 400 to 100 ms, on a line of 150 ms. 15 messages that were written after it had returned came after 151 ms, with no report.

**Cause.** The reload waits for the hosts' streams to close, but not for the drive's.

**Fix.** The port leaves that stream's epoch as soon as it closes.

**Cost.** The messages that are on their way become numbered losses.

**Test.** `a_direct_driver_gets_nothing_by_the_old_deadline_once_its_reload_has_returned`.
