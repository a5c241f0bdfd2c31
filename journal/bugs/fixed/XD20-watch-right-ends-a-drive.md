# XD20. A client that may only watch ends a drive

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A standby's file let a desk only watch, and the crane's host let it control. A client with only `watch` released the desk at the standby, and the drive ended.

**Cause.** The right was checked against this host's file, but a command takes away any host's crane.

**Fix.** A release or an assignment says whether its client may end a drive. The host refuses it as `forbidden` if it knows that the desk controls. The desk refuses it too, since the host may not know.

**Cost.** One field in the notes.

**Tests.** `a_client_that_may_change_only_watchers_ends_no_drive`, and on real processes `a_client_that_may_change_only_watchers_ends_no_drive_at_a_host_that_lists_the_desk_as_one`.

[Compare-and-set](../../decisions/compare-and-set.md) has since replaced this fix, and the test stays.
