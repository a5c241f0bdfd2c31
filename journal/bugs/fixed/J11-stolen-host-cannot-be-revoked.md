# J11. Stolen host cannot be revoked

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** The steps for a stolen host were refused, since its cranes' own keys counted as stolen.

**Cause.** `revoked_cranes` could not say which end was stolen.

**Fix.** `revoked_hosts`. It revokes the host's own key and its connections, and no other own key. The ledger demands every crane and desk that the host has ever had. The relays keep refusing its desks' tokens when it has left.

**Test.** `a_stolen_host_loses_every_secret_that_it_ever_had_and_its_cranes_keep_their_own_keys`.

**Rejected.** To infer a host's theft from a new key in the same edit: a stolen crane's key would then pass. So the old steps are still refused, and the error names `revoked_hosts`.
