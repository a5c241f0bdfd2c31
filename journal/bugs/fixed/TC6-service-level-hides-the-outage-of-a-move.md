# TC6. The service level hides the outage of a crane that is between two hosts

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** One host's reload dropped a crane, and another took it 150 s later. The rules gave 100% for a true 37%.

**Cause.** A series that had ended counted for as long as its process answered.

**Fix.** It counts for the share of the scrapes that had it. That costs one more count for each series.

**Test.** The case `moved` of `service-level.test.yml`, which failed before.
