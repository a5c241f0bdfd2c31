# XF11. To add an authority's CRL let in the clients of an expired authority

Status: fixed

Found by the outside test of troubles from the field (a model).

**How it showed.** The reload asked for the certificate of the CRL's authority. That had expired, and once it was in the file its client was obeyed.

**Cause.** Every certificate in `client_ca` was a trust anchor, and webpki checks no anchor's dates. So an intermediate also escaped the dates, name constraints and revocations above it.

**Fix.** Only a root is an anchor, and its dates are checked. The other authorities are offered as intermediates. A file with no root goes on working: its topmost authorities are the anchors.

**Cost.** An expired root lets nobody in. Nor does an authority beside a root that it does not lead to, or an intermediate that webpki refuses, such as one signed with SHA-1 (ZL3 mends that). `check`, a start and a reload warn of an authority whose issuer is missing, and of a file with no valid root.

**Test.** `an_authority_in_the_file_escapes_nothing_that_its_chain_imposes`, which failed before the fix. The script holds.
