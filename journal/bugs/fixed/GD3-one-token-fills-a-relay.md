# GD3. One token fills a relay

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** One token of 20 Mbit/s on five paths filled a relay of 100 Mbit/s.

**Cause.** Each path reserved the token's whole rate, and one of `max_connections`.

**Fix.** The relay counts each token once, with the paths that use it.

**Test.** `one_token_takes_up_a_relays_room_once_for_all_its_paths`.
