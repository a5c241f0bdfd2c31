# OA4. Stolen key returns with the move

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A crane that was revoked while `--only` left it out came back with its stolen key.

**Cause.** Its key was read from its last file, which had been removed.

**Fix.** [The ledger](../../decisions/fleet-ledger.md) keeps the last keys of every machine, present or not.

**Test.** `a_crane_that_is_revoked_while_it_is_left_out_cannot_return_with_its_key`. It fails on c538f867. The fix of J6 had already mended this case.
