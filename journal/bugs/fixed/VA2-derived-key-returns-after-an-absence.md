# VA2. A derived key returns after an absence

Status: fixed

Found by the outside test of the fleet's fixes (a model).

**How it showed.** A crane left, returned with its own key, and then lost its line in `[keys]`. Its first derived key returned.

**Cause.** Only two runs in a row were compared.

**Fix.** [The ledger](../../decisions/fleet-ledger.md) keeps the last keys of every end, and retires any that a present end no longer has.

**Test.** `a_derived_key_that_gave_way_while_its_crane_was_away_does_not_return`.
