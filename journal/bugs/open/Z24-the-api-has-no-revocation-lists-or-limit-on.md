# Z24. The API has no revocation lists or limit on handshakes

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** In part: the API now reads CRLs in `client_ca`. A limit on handshakes for each address has not been tried, and anybody can still read the cranes at `metrics`.

**Test.** `a_client_is_refused_once_a_list_beside_its_authority_revokes_it`. None yet for the rest.

[The README](../../../README.md#known-issues) lists it.
