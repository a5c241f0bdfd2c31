# Q16. Crane that gets nothing is available

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** Every path took 100 ms and nothing arrived. The seconds were only `bad`, which counts as available.

**Cause.** Any peer that was heard was taken for no outage.

**Fix.** [One account of each stream](../../decisions/one-account-of-each-stream.md). A stream with no path in time, or whose messages are mostly missed, is unavailable.

**Test.** `no_view_is_kinder_than_the_applications_own_record`.
