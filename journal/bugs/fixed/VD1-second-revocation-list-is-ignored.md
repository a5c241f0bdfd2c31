# VD1. A second revocation list is ignored, so a revoked certificate commands cranes

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** With two lists of one authority in `client_ca`, a certificate that only the second revoked released a crane.

**Cause.** A verifier reads only the first list of each authority.

**Fix.** Each later list has a verifier of its own, and a client must pass all of them. One that only a later list revokes is refused after the handshake.
[OC2](OC2-revoked-authority-still-commands.md) has since replaced that.

**Cost.** One more check of the chain for each further list, at each request.

**Test.** `a_client_is_refused_whichever_list_of_its_authority_revokes_it`. It was not run before the fix. The script holds now.
