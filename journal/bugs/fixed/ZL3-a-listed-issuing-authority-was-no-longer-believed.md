# ZL3. An issuing authority with policies or a SHA-1 signature let nobody in

Status: fixed

Found by the outside test of the gateways' fixes (a model).

**How it showed.** After XF11's fix, a `client_ca` that had worked refused every client, and `check` was silent.

**Cause.** That fix made the authority an intermediate, and webpki refuses one with a critical policy or an old signature.

**Fix.** webpki checks a chain up to a certificate in the file. From there to the root, Hawser checks dates, revocations, basic and name constraints, and the extended key usage. `check`, a start and a reload name an authority that is not valid now, is no authority, excludes clients, or has another critical extension, such as `policyConstraints`.

**Cost.** A SHA-1 signature in the file is not verified: the names link it. Name constraints are not applied to the names of the file's own authorities. webpki supports no constraint on directory names, and `check` does not warn of one.

**Test.** `an_authority_with_policies_or_an_old_signature_works_within_its_chain`, which failed before the fix. The script holds in all three forms.
