# YD10. A desk that is listed with no crane drives one that has left the inventory

Status: fixed

Found by the outside test of direct drives (a model), on real processes.

**How it showed.** A host restarted without a crane that a desk drove directly. It listed the desk with no crane, and the drive went on. Each release then failed as `unconfirmed`.

**Cause, fix and cost.** Those of [XO12](XO12-drive-returns-with-its-crane.md), and for the releases of [ZD1](ZD1-release-waits-for-a-removed-crane.md).

**Test.** `a_drive_whose_crane_has_left_its_hosts_file_does_not_come_back_with_that` plays both routes.
