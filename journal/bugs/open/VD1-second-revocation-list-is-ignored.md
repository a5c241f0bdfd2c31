# VD1. A second revocation list is ignored, so a revoked certificate commands cranes

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`control`

- **Script.** `vd1-second-revocation-list-is-ignored.py`
- **Promise.** api.md: "To revoke a certificate and keep its name, append its authority's CRL to `client_ca`, and reload." security.md: trusted "unless a CRL in that file revokes it".
- **Shows.** Follow that twice. Both reloads succeed in silence. The second revoked certificate then releases the crane (200). In the control the new list replaces the old, and it is refused.
- **Cause.** `monitor/tls.rs`, `revocation_lists` (88d0637f), gives all lists to webpki, which by this behaviour consults only the first of an issuer.
- **Fix.** Refuse a certificate that any list revokes (one verifier for each list), or keep each issuer's highest CRL number.
- **How often.** 3 of 3.
- **c538f867** reads no lists and promises none.

**Test.** [Its script](../../../tests/open-bugs/control/vd1-second-revocation-list-is-ignored.py) is expected to fail.
