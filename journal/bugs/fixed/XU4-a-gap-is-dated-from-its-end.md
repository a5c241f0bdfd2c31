# XU4. A host dates a desk's gap from its end

Status: fixed

Found by the outside test of a shift (a model), on real processes.

**How it showed.** A desk stalled for 4 s. The host's incident for the crane began when the commands flowed again.

**Cause.** The incident was of the crane's connection, which learns of such losses afterwards.

**Fix.** The host takes the times from [the account of its drive](../../decisions/one-account.md), or from the desk's silence.

**Cost.** None.

**Test.** In virtual time, `under_random_faults_the_monitor_is_within_a_second_of_the_applications`.
