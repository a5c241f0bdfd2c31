# FD1. A revoked client was obeyed

Status: fixed

**Found by** an outside test of troubles from the field (a model).

**How it showed.** A CRL named its issuer as a PrintableString, and the certificates as a UTF8String. OpenSSL found the client revoked. `check` and the reload said nothing, and the client's commands were obeyed.

**Cause.** `is_listed` compared the names' bytes, even when the list's signer was known. A list that applied to nothing was taken silently.

**Fix.** A list holds for whatever its signer's key has issued, in the file or in a client's chain. Its name counts only if no authority in the file has signed it, or a second key of one has. `check` and a reload refuse a list that fits no authority in the file.

**Cost.** A list of an authority that only the clients' chains have is refused too, since nothing tells it from a stranger's. Such a file worked before, so a start only warns, and the list holds.

**Tests.** `a_list_holds_for_the_key_that_signed_it_however_it_spells_the_name` and the two after it. They failed before the fix.
