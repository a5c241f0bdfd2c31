# VB8. A renamed host loses its history

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A host lost a crane, was renamed, and was revoked without that crane. The run succeeded, and the crane's secrets still worked.

**Cause.** Its own key went to the new name, but its earlier connections did not.

**Fix.** They follow the key, and a theft under an earlier name means the same host until that name is used again.

**Limit.** A renamed host with only derived keys cannot be told from a new one. It needs an entry for each name.

**Test.** `a_renamed_host_keeps_its_history_under_both_names`.
