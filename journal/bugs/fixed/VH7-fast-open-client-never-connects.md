# VH7. A Fast Open client with a time-out of a second never connects

Status: fixed

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it showed.** 0 of 15 requests were served, with no fault. The first fix of TB10 caused it.

**Cause.** The server's SYN was dropped, and repeated only after a second.

**Fix.** It passes, with the cookie made into an option that hosts ignore.

**Cost.** The tunnel changes those four bytes, unless `keep_tcp` is set.

**Test.** `no_client_gets_a_cookie_for_tcp_fast_open` now drops each repeat of the server's SYN, and failed before.
