# XD19. A host that has dropped a crane confirms its desk's release

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A host was cut off, its desk followed the crane to the standby, and the crane left the first host's file. A release there succeeded, and the desk drove on.

**Cause.** The host noted the end of the grant as if the crane had said it.

**Fix.** That went with [OF1](OF1-a-former-host-ends-a-drive.md), so the script held already. The host now notes no end at all, and needs a fresh answer from a crane that it has ([XD13](XD13-release-confirmed-on-no-word.md)).

**Cost.** None.

**Test.** `a_host_that_has_lost_a_crane_ends_no_drive_by_dropping_it_and_confirms_no_release`.
