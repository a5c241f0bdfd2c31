# VG7. One reconnect turned bad seconds into unavailable time

Status: fixed

**Found by** the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** A crane that missed 1.1% was reconnected once, and a real Prometheus gave it 74.8% in place of 100%. The fix of Z14 had caused it.

**Cause.** The rule charged the time that was lacking to `good` and to `bad` separately, each as if the other were lacking too.

**Fix.** It is worked out once, from their sum, and both are scaled by it.

**Test.** The last case of `monitoring/service-level.test.yml`, which failed before.
