# XD6. A failed release undoes a later assignment at a drain

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A release failed at a standby that did not hear the desk. The assignment was repeated at the crane's host. After a drain, the standby ended the drive.

**Cause.** The standby kept the end of the grant with no date.

**Fix.** It keeps the release with its date ([XD1](XD1-refused-release-stops-the-drive.md)), and compares that with the age that the crane tells.

**Cost.** None.

**Test.** `a_release_that_has_failed_yields_to_a_repeat_also_if_its_host_gets_the_crane_first`.

[Compare-and-set](../../decisions/compare-and-set.md) has since replaced this fix, and the test stays.
