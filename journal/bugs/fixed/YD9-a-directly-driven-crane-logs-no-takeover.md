# YD9. A crane that is driven directly neither logs nor tells a takeover

Status: fixed

Found by the outside test of direct drives (a model). No release had it.

**How it showed.** The standby took over, and the crane's last `controller` line and frame named the dead host until the drive ended.

**Cause.** The streams to the hosts are hidden in a direct drive, and they held that event back.

**Fix.** A hidden stream passes it on, as it does an alarm.

**Cost.** None.

**Test.** `a_crane_that_is_driven_directly_logs_a_takeover`.
