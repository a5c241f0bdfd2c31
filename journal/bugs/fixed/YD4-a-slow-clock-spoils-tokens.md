# YD4. A host with a slow wall clock spoils its drivers' tokens

Status: fixed

Found by the outside test of direct drives (a model), on real processes.

**How it showed.** The host restarted with its clock three days behind. At the relay's next restart its direct driver was cut off.

**Cause.** The host dates a desk's tokens by its own clock, and the desk took any in place of its good ones.

**Fix.** A desk keeps its token if the new one is for the same pool, has an earlier date, and is over a day old by the desk's own clock.

**Cost.** None. **Not changed:** such a host cannot renew a drive or begin one, since all its tokens have expired, and the obstacle does not name its clock.

**Test.** `a_desk_keeps_its_tokens_only_if_the_new_ones_are_earlier_and_old_by_its_own_clock`, which came with the rule. The script failed before, and holds.
