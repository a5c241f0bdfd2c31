# QF4. A kept release is dropped if another release came shortly before it

Status: fixed

Found by the outside test of the last fixes (a model), on real processes.

**How it showed.** A desk was 100 ms from a host, and cut from it. At another host it was released and assigned, and after that answer the first kept a release. When the link healed, the desk drove on.

**Cause.** [KD12's fix](KD12-a-kept-release-loses-to-an-earlier-assignment.md) let a kept release yield if another may be as late. That bound has the note's delay in it, so the earlier release passed.

**Fix.** It yields only if the assignment also seems later than itself, with half of the note's possible delay taken off.

**Cost.** None.

**What no fix can mend.** That half is an estimate. By [KD2's argument](../open/KD2-an-assignment-just-after-another-hosts-is-too-old.md), a host cannot tell this story from a release at all hosts that an assignment follows at once. If the desk's way to the host is much slower than the way back, or the cut lasts a thousand times the gap, the release still yields.

**Test.** `a_kept_release_wins_although_another_has_come_just_before_the_assignment`, which failed before.
