# H19. After a reload, the tunnel still gives an address to its old owner

Status: fixed

**How it showed.** A reload took an address out of a peer's `allowed`. A datagram that was sent to it after the `reloaded` line still reached that peer. By reading, the peer could also still send from it.

**Cause.** Each worker has a copy of the table, and takes up a new one at its periodic work, every 50 ms. The reload did not wait for that.

**Fix.** It waits until every worker has the new table.

**Test.** `an_address_that_a_reload_takes_from_a_peer_is_not_that_peers_once_the_reload_is_done`, which fails with the old program.

**Cost.** A reload with a tunnel takes up to 50 ms longer.

## The attack

By reading only, for a wait with no end: each worker holds the table once, and renews it in its periodic work, also with no peers. A worker that has died ends the wait with an error. No fault was found.
