# VB7. `--adopt` refuses a fleet with a revocation

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** After the ledger was removed, the present keys of a machine that had once been revoked were refused as stolen.

**Cause.** Every entry counted as a new theft, of the keys in the output's files.

**Fix.** An adopted theft is old if a relay's list or a derived key has its revocations. If the files lack them, it is new. With no relay and no derived key nothing can tell, and an own key is taken with a warning.

**Test.** `a_fleet_is_adopted_with_its_old_thefts_and_a_new_one_still_counts`.
