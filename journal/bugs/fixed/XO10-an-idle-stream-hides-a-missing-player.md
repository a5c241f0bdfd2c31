# XO10. One idle stream hides a desk with no player

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** With a second stream that carried nothing, a desk with no player left its crane `good`.

**Cause.** A port with no messages counted as one that works.

**Fix.** Only a port that has lately handed a message over shows that the drive works.

**Cost.** None.

**Test.** In virtual time, `under_random_faults_the_monitor_is_within_a_second_of_the_applications`. Its desk has an idle port.
