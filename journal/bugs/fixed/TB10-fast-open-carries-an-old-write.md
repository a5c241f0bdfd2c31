# TB10. TCP Fast Open carries a write that had no control

Status: fixed

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** A host behind the console wrote with `MSG_FASTOPEN` while the crane was released and its own link was down. The PLC got that after the next take.

**Cause.** The repeated SYN was the first that the tunnel saw, and looks like any new one.

**Fix.** The crane's tunnel blanks a server's cookie, unless `keep_tcp` is set. To drop that packet came first, and caused VH7.

**Cost.** No Fast Open through the tunnel. A client that is set to write with no cookie, or has one from elsewhere, is as before.

**Test.** `no_client_gets_a_cookie_for_tcp_fast_open`, which failed before.
