# XU3. A host that was left draining shows as a standby, and takes no crane

Status: fixed

Found by the outside trial of a shift (a model), on real processes.

**How it showed.** The host showed "standby for 4", and took no crane when the other died. The manual's upgrade left it so whenever one crane was switched off.

**Cause.** Only the list of cranes and the port's summary read the drain. The upgrade took the drain's exit code 3 for a failure, and undid nothing.

**Fix.** The status, `hawser_draining` and `/ready` read the same state. A draining host is not shown as a standby, and `HawserHostLeftDraining` fires after five minutes. The upgrade goes on past cranes that are not heard, and undoes a drain that has failed.

**Cost.** `/ready` is 503 at a draining host.

**Test.** `a_draining_host_is_no_standby_in_its_status_its_metrics_or_its_readiness`, which failed before, and the alert's case in `alerts.test.yml`.
