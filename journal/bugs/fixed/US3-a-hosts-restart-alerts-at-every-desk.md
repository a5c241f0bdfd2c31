# US3. A host's restart raised a critical alert at every desk

Status: fixed

Found by a trial of a shift as a new user (a model).

**Cause.** Every desk is connected to every host, and an outage of any connection counted as missed time. The same held for a desk's restart at every host, and for `HawserStreamDown`.

**Fix.** While a desk has no crane of a host's, their streams count as standing by, at both ends. They still show as `down`, and the warning `HawserDeskOutOfReach` follows after five minutes.

**Tests.** `a_desk_and_a_host_that_share_no_crane_raise_no_alert_at_each_others_outage`, `an_outage_between_a_desk_and_a_host_is_a_miss_only_while_they_share_a_crane`.
