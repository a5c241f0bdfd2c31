# ZL2. A client's own certificate in `client_ca` can issue any other

Status: open

Found by the outside test of the fixes of receipts and services (a model), on real processes.

**How it shows.** A client with no rights has a self-signed certificate there, with CA:FALSE. The API obeys a certificate that its key has signed for another name.

**Cause,** from reading. Nothing checks an anchor's basic constraints.

**Fix to try.** Refuse a chain whose anchor is no authority, or is one for fewer steps. No fix has been built.

[Its script](../../../tests/open-bugs/clients/zl2-a-listed-client-certificate-can-issue-any-other.py) is expected to fail.
