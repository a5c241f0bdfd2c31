# OC2. A revoked issuing authority still commanded cranes

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** `client_ca` had a root, its issuing authority, and the root's list that revokes that. A client of the revoked authority released a crane.

**Cause.** Every certificate in the file is a trust anchor, and webpki checks no anchor against a list.

**Fix.** `monitor/tls/authorities.rs` checks revocations itself, for each certificate of a client's chain and of the file. An authority in the file falls with the one above it. This replaces VD1's verifier for each list.
To leave a revoked authority out would not do: if it is the only one, the reload would fail, and the old credentials would stay.

**Cost.** A revoked client ends its handshake, and is refused at its request.

**Test.** `a_revoked_authority_lets_nobody_in_whoever_has_its_certificate`. It failed before the fix. The finder's script holds now.
