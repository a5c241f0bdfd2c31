# ZL2. A client's own certificate in `client_ca` could issue any other client's

Status: fixed

Found by the outside test of the gateways' fixes (a model).

**How it showed.** A client with no rights had a self-signed certificate in the file. Its key signed one for `tos`, which was obeyed. A topmost authority's `pathlen` was ignored too.

**Cause.** webpki reads no basic constraints of a trust anchor.

**Fix.** They are checked for each certificate of the file in a chain. One that is no authority lets in only itself. A topmost one with no basic constraints is an authority unless it has a `subjectAltName`, as a client's does.

**Cost.** A root that has a `subjectAltName` and lacks `CA:TRUE` must be signed again. It looks like a client's certificate, so `check` does not warn of it.

**Test.** `a_topmost_certificate_issues_only_what_its_constraints_allow`, which failed before the fix. The script holds.
