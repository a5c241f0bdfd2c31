# QO15. A stalled disk in a reload leaves a host that cannot start

Status: open

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it shows.** `fsync` takes over 80 s, so `hawser reload` times out, and `start_on` puts the old file back. At its next start the host refuses that as older.

**Cause.** `start_on` takes no answer for a refusal.

**Left.** Nothing was tried, for lack of time. The reload could answer before it saves, and the old file go back only on a refusal.

**Test.** `tests/open-bugs/upgrade/qo15-a-slow-disk-at-a-reload-leaves-a-host-that-cannot-start.py`, on request.
