# XU8. Smaller false words of the operator's tools

Status: fixed

Found by the outside tests of a shift and of the operator's tools (models), on real processes.

| how it showed | cause and fix |
| --- | --- |
| A released crane with a recorder alerted at every host | The desk complained to all, and standbys believed it. A crane that no host controls has no such trouble now |
| `desk control` for a released crane said only that no host has both | The error now names `hawser take` |
| A standby listed a desk that drives through another host with "no crane" | It now says "has a crane at another host" |
| A dead camera showed as "commands: desk gets nothing" | Every stream had that trouble. Now only those towards the desk have |
| Alerts and the status named `switchboard.offers` | They now name such a stream only for a trouble that no other has |
| A new crane's first four minutes were 1.6% available | The rules counted the time before it was listed. Its level now begins with its first whole interval |

**Cost.** Prometheus needs the new `service-level.yml`.

**Test.** `a_released_crane_with_a_watcher_raises_no_alert_at_its_hosts`, `a_desk_that_waits_for_its_stopped_host_says_so`, `a_crane_is_not_good_while_its_drivers_player_reads_nothing`, and the new crane's case in `service-level.test.yml`.
