# ZL4. Renewing an old root lets a revoked client in

Status: open

Found by the outside test of the fixes of receipts and services (a model), on real processes.

**How it shows.** A root's new key revokes a client of the old one. The client is obeyed again once the old certificate is renewed, or if its last CRL stays in the file.

**Cause,** from reading. `Revocations::new` spares the newest of several namesakes, and any that has a list of its own.

**Fix to try.** Apply a list to all of its issuer's namesakes. No fix has been built.

[Its script](../../../tests/open-bugs/clients/zl4-renewing-the-old-root-lets-a-revoked-client-in.py) is expected to fail.
