# VB6. `--adopt` refuses a standby with its own key

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** With only `fleet.key` left, the derived key of the crane's host was refused as replaced.

**Cause.** An end with its own key retires each derived key that it may have had, also that of console 0. Only the output's files could show that another host has that one.

**Fix.** The adopted inventory's files show it too.

**Test.** `a_standby_with_its_own_key_is_adopted_beside_a_host_with_a_derived_one`.
