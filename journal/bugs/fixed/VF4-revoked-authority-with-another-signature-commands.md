# VF4. A revoked authority still commanded, if its signature could not be checked

Status: fixed

**Found by** the outside test of the fixes of control and the tunnel (a model).

**How it showed.** The root had signed it with RSA-PSS or SHA-1, and its client released a crane in spite of the root's list.

**Cause.** A signature of an unknown kind was taken for that of another authority with the same name.

**Fix.** An authority that no key in the file is shown to have signed counts as issued by each of that name.

**Test.** `an_authority_is_revoked_although_its_signature_cannot_be_checked`. The finder's script showed the fault first.
