# XU5. A takeover is explained as the former host's whole absence

Status: fixed

Found by the outside test of a shift (a model), on real processes.

**How it showed.** A gap of 1.3 s was stored as 20 s at the desk and at the former host, which showed 69% missed. The new host had none.

**Cause.** Each end took its own connection's outage for the drive's.

**Fix.** The desk and the new host have the gap from [the account of its drive](../../decisions/one-account.md). A host that was stalled or cut off, and finds the crane with another, cannot know the gap. It stores none.

**Cost.** A takeover of a crane with no driver then has its incident only at the crane. A host on direct paths cannot tell its own cut from the crane's, and still stores its whole silence.

**Test.** In virtual time, `under_random_faults_the_monitor_is_within_a_second_of_the_applications`. Also `a_host_that_was_away_does_not_take_its_absence_for_the_cranes_gap`.
