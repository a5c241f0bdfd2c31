# YO5. A desk that is restarted while it is black has no end of that

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** Every later `explain --fleet` said `no end  no picture`, although the desk had its picture.

**Cause.** Only the process that had begun a black time could end it.

**Fix.** The history ends it at that process's stop, or after a crash at the next start. The last entry before the crash may be the black time's own, so an end there would hide most of it.

**Cost.** After a crash, the time in which the desk was off counts as black.

**Test.** `a_black_time_ends_once_with_its_process`.
