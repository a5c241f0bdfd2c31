# UG1. A crane that is upgraded from 0.3.0 goes to an upgraded standby

Status: fixed

Found by reading, when the protocol's version was raised. No release had it.

**How it showed.** The controller still speaks version 4, so the new crane does not hear it. After `takeover_after`, a standby of version 5 had the crane.

**Cause.** The crane waited for its controller only if the saved line had the format of 0.2. The format did not change with this version of the protocol.

**Fix.** The copy in memory names the version of the protocol that wrote it, so each later version waits too.

**Test.** `a_crane_from_0_3_allows_no_takeover_until_it_has_heard_its_controller`, on files that 0.3.0 has stored.
