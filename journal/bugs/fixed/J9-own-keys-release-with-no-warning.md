# J9. Own keys release with no warning

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** With own keys at the hosts, a move with a first standby left the crane released, with no warning.

**Cause.** The check had a list of known edits, and looked at the crane's key.

**Fix.** For each console of the old file, the crane's rule for a successor is applied to the new one.

**Test.** `a_crane_that_would_not_know_its_controller_is_named_whoever_has_its_own_key`.
