# QM2. A desk's gap counts twice in the service level

Status: fixed

Found by the outside test of the monitor (a model), on real processes. The account of a drive brought it.

**How it showed.** Four stalls of a desk of 2 s each were 17 s `unavailable`.

**Cause.** The host rated the desk's silence, and then what the desk said that it had lacked in the same time. The test in virtual time missed it, since its stalled desk wakes with its link up.

**Fix.** What a desk has lacked in a silence only shows that the silence was a gap. So a direct driver's stall has its incident at the host too (QM9).

**Cost.** Up to half a second of other misses just after a silence is not counted at the host.

**Test.** `what_a_desk_has_lacked_in_its_silence_counts_once_and_as_a_gap`.
