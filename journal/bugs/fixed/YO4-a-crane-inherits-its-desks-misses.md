# YO4. A sound crane is shown with the misses of its desk's former crane

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** A crane died under a desk, which went on to another. That one was `lossy` for a minute.

**Cause.** A desk counted its last minute by stream, and its streams outlast a change of cranes.

**Fix.** The port's view has a desk's misses from [the account of its drive](../../decisions/one-account.md).

**Cost.** None. The desk's own status still has the minute of each stream.

**Test.** `a_crane_does_not_inherit_the_misses_of_the_desks_last`.
