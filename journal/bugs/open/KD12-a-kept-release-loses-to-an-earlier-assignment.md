# KD12. A kept release loses to an assignment with an earlier date

Status: open

Found by the outside test of the fixes of compare-and-set (a model), on real processes. The cause is from reading.

**How it shows.** A host does not hear a desk, and keeps its release. An assignment that was listed 0.3 s before arrives after it, at another host. When the link heals, the desk drives on.

**Cause.** `judge_releases` lets a release win in doubt only while its caller waits.

**To try.** Let a kept release win if the assignment's date is surely earlier. Nothing has been tried.

**Test.** `tests/open-bugs/drives/kd12-a-kept-release-loses-to-an-earlier-assignment.py`, on request.
