# TB5. Two bare streams mixed at one port

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** `0.0.0.0:6000` and `127.0.0.1:6000` passed `hawser check`, and one socket got both streams.

**Cause.** The check compared the addresses as written, and the gateway turned "any address" into loopback later.

**Fix.** Both use one function.

**Test.** `two_bare_streams_may_not_reach_one_socket_by_two_of_its_names`.
