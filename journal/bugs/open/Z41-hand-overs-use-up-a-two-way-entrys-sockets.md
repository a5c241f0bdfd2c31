# Z41. Hand-overs use up a two-way entry's sockets

Status: fixed for a server at 127.x.x.x, and otherwise open

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** A reply names its client only by an address and a port. So a flow's socket stays open for two minutes after its epoch, and counts against the entry's limit.

**Fixed on loopback.** At the limit, a new client gets an ended flow's port, at an address of 127.0.0.0/8 that this port has not had. That takes no further socket or port.
A late reply to the old flow then reaches nobody, and is not counted as `refused`. A server that admits only 127.0.0.1 gains nothing.

**What is left.** Towards any other server there is one address, so each new flow needs a port that has rested. To close old sockets early would only use up the host's ports, and free them for other programs. Nothing was built for that.
No fix can be whole: each hand-over needs a rested port for each client, a host has about 28,000, and to use one sooner can give a reply to the wrong client.

**Test.** `ended_epochs_leave_room_for_new_clients_at_addresses_of_their_own` failed before, with the real limit of 4,246 sockets. It now has 300, to spare other tests' ports. `ended_epochs_leave_room_where_no_address_is_spare` is expected to fail.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A two-way entry whose server is not at 127.x.x.x has over a thousand clients, and hand-overs or restarts of a console come within two minutes | The old flows use up its sockets, so requests are numbered losses for up to two minutes | Set `max_clients`, and raise the limit on open files |
