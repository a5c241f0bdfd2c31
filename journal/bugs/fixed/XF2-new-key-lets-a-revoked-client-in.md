# XF2. A revoked client was obeyed after its authority had got a new key

Status: fixed

Found by the outside test of troubles from the field (a model).

**How it showed.** The authority's new key signed a CRL that listed a client of the old key. `check` and the reload said nothing, and the client was obeyed.

**Cause.** A list whose signer was in the file held only for that key.

**Fix.** A list also holds for all that was issued under its issuer's name, however that is spelt. Two roots of one name may be two authorities, so a root's list spares another root that is newer, or has a list of its own.

**Cost.** If two issuing authorities share a name and a serial number, a list revokes both certificates. A newer root's list does not reach an older root that still has its own list in the file.

**Test.** `a_list_holds_for_the_clients_of_its_authoritys_earlier_key`, which failed before the fix. The script holds.
