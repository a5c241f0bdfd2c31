# G4. Group echoes after a thread move

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** After its connection had moved to another thread, a crane got its own datagrams back from a group.

**Cause.** The ports that send to groups were noted for one thread.

**Fix.** One table serves the process, with no lock.

**Cost.** One atomic load for each datagram at a gateway, in place of a lookup.

**Test.** `an_echo_is_known_on_the_thread_to_which_its_peer_has_moved`.
