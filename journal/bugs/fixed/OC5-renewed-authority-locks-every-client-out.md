# OC5. Two authorities of one name locked every client out

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** With an old and a renewed authority and their lists, every client got `BadSignature`.

**Cause.** webpki picks a list by its issuer's name alone.

**Fix.** A list holds for the certificates that its own key has signed. If no key in the file has signed it, it holds for every authority of its name. See [OC2](OC2-revoked-authority-still-commands.md).

**Cost.** The list of an authority that has left the file also refuses the same serial number from its namesake.

**Test.** `two_authorities_of_one_name_revoke_only_their_own_clients`. It failed before the fix. The finder's script holds now.
