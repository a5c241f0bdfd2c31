# TC2. A standby's restart costs the service level up to a minute

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** A standby restarted, and took its crane 20 s later. The rules gave 79% for four minutes with no outage.

**Cause.** The fix of Z14 took `standby` seconds for seconds that the process lacked.

**Fix.** What lacks is found from all four qualities, and the standby's share is that of the last four minutes.

**Cost.** In such an interval the figure can be off either way by up to the time between two scrapes.

**Test.** The case `drained` of `service-level.test.yml` gave 75% before.
