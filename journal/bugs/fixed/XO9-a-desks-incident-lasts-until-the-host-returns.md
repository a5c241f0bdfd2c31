# XO9. After a takeover, a desk's incident is the dead host's whole absence

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** A gap of 2.6 s was stored as 21 s, when the dead host returned. A desk with no crane stored one too.

**Cause.** An incident was of one connection, and not of the drive.

**Fix.** The times come from [the account of its drive](../../decisions/one-account.md), and the connection's incident only gives the cause. A connection with no drive has no incidents.

**Cost.** A desk that is switched off with no crane leaves no incident. `HawserDeskOutOfReach` has that.

**Test.** In virtual time, `under_random_faults_the_monitor_is_within_a_second_of_the_applications`. Also `a_connection_that_has_no_drive_has_no_incident`.
