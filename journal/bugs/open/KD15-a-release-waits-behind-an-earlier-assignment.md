# KD15. A release waits behind another host's earlier assignment

Status: open

Found by the outside test of the fixes of compare-and-set (a model), on real processes. The cause is from reading.

**How it shows.** A driving desk is assigned a crane whose link has just failed. A release at another host waits 2 s while the desk drives, and can then fail as `not_connected`.

**Cause.** `name_revision` lets a release win only if no other host has the desk reserved.

**To try.** Tell the reservation's date, and let a release with a later one pass. Nothing has been tried.

**Test.** `tests/open-bugs/drives/kd15-a-release-waits-behind-an-earlier-assignment.py`, on request.
