# Z24. The API has no revocation lists or limit on handshakes

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed.** A revoked certificate still worked. A client that connected behind 800 handshakes of another address waited for all of them.

**Cause.** No CRL was read. Each connection got its handshake as soon as it was accepted, so the kernel's queue emptied only at the speed of the signatures.

**Fix.** The API reads CRLs in `client_ca`. The handshakes of one address take turns, so most of a flood's connections are evicted before they cost any. To refuse an address was dropped on paper: a stranger could then shut out an operator who shares it.

**Cost.** The last of 128 requests from one address at once starts about 0.4 s later.

**Limit.** A flood from many addresses, or from the client's own, looks like the client until its handshake. The `metrics` address is on loopback unless the file says otherwise.

**Test.** `a_client_is_refused_once_a_list_beside_its_authority_revokes_it`, and `a_client_does_not_wait_for_the_handshakes_of_another_address`, which failed with 800 of 800.
