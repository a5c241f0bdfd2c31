# T23. Three ways in which two-way replies never come

Status: fixed

A client is [no longer pushed out by another](../../decisions/two-way-clients.md), so the third way has gone too. `a_reply_to_the_idlest_of_257_clients_is_delivered` guards it.

## Up to 0.2.0

**Who found it.** A black-box test, on real processes.


## A mapped address: fixed

With `forward_to = "[::ffff:10.1.0.2]:5020"` no reply came, and no line. A socket names the sender by its plain IPv4 address, which never equalled the mapped one. The address is now made plain when the file is read.
The test is `a_server_that_is_named_by_a_mapped_address_is_heard`, which failed before the fix.

## A request to a broadcast or multicast address: fixed

Each reply was lost, since it was to leave from the address that the client had called. The clients' socket now takes the address that the kernel would answer from, and for an IPv6 multicast leaves the choice to the kernel. Paths and relays are as before.
The test is `a_request_to_a_broadcast_or_multicast_address_gets_its_reply`, which failed before the fix. It costs an IPv6 socket one more control message for each IPv4 request.

## A forgotten client's replies have no number: open

300 clients asked, and the server answered a second later. 256 replies arrived, and the other 44 were in no line, although the runtime's page promised numbered losses.
The server's end stops reading a forgotten client's socket, so the kernel discards the reply. No fix was built:

- Since [T12](../fixed/T12-two-way-ports-of-two-endpoints.md) that socket stays bound for two minutes, and the kernel counts what it discards. Those counts could become numbers. But the sockets belong to the whole process by then, and would have to be tied to their stream, its epoch and its worker again. This is the way left to try.
- A higher bound than 256 only moves the case.
- A numbered loss for each client that is forgotten would be false whenever the server had nothing more to say.

The page now says what happens. `a_reply_to_the_idlest_of_257_clients_has_a_number` is an expected failure.

## The attack on real processes

By a black-box test, at 68912aa6. All 24 cases of addresses held.
