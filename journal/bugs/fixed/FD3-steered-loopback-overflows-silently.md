# FD3. With RPS on loopback, a full socket drops messages silently

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** 211 to 283 of 13,200 messages were neither read nor named.

**Cause.** The gateway asked for the room and the drops while earlier datagrams still waited on another core.

**Fix.** A message is confirmed only after [a later look at the drops](../../decisions/gateway-evidence.md). Otherwise it is named `late`.

**Test.** `what_finds_a_socket_full_after_its_send_has_returned_is_named`, with a queue on `lo` in place of RPS. It failed before the fix.
