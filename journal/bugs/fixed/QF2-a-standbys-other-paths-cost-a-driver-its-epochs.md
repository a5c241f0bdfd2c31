# QF2. A takeover cost a direct driver its epochs, if the standby's paths differed

Status: fixed

Found by the outside test of the fixes (a model), on real processes. QC1's first fix brought it.

**How it showed.** The standby's file had a higher `min_delay` or another `mtu`. At the takeover the driver lost about 110 ms.

**Cause.** The desk made a new connection for any difference.

**Fix.** It does so only for a claim below the one that its connection counts on.

**Cost.** A standby with a lower `min_delay` still costs that gap, since the desk cannot know whether the higher one is withdrawn. An inventory gives all hosts the same.

**Test.** `a_direct_drive_gets_a_new_connection_only_for_a_min_delay_below_that_of_its_start`.
