# JM2. A client that may change only watchers ends a drive at a host that has just started

Status: fixed

Found by [the model's strict judge](../../decisions/one-order-judges-control.md). It was not played on real processes.

**How it showed.** A host had restarted and read its crane's record, but had not heard the desk. Such a client's release ended the drive, and was confirmed.

**Cause.** The rest of [XD20](XD20-watch-right-ends-a-drive.md). The right was checked against the desk's claim, and the grant was ended by the crane's record.

**Fix.** The right is checked for each grant that the release ends.

**Cost.** None.

**Test.** `a_client_that_may_change_only_watchers_ends_no_drive_at_a_host_that_has_just_started`.
