# ZL5. A full socket that was bound to an interface dropped with no number

Status: fixed

Found by the outside test of the gateways' fixes (a model).

**How it showed.** An application with `SO_BINDTODEVICE` stalled at the host's own address. 308 of 400 messages vanished with no number.

**Cause.** The question to `udp_diag` named no interface, so the socket was not seen.

**Fix.** If none is found, the gateway asks again, with the interface that has the address.

**Cost.** For such an address, a second question before each send, and a short thread that reads the addresses each second.
The socket stays unseen until that has answered, or if two interfaces have the address. An unbound socket at the same port is taken for it.

**Test.** `what_finds_no_room_in_a_socket_that_is_bound_to_an_interface_is_named`.
