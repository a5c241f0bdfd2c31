# OA10. Stolen only standby cannot be dropped

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** One edit that removed the only standby and revoked its cranes was refused.

**Cause.** The rule against new keys as a list goes had no exception for a theft.

**Fix.** A newly revoked crane draws the warning that it needs a take.

**Test.** `a_stolen_only_standby_leaves_in_one_edit`.
