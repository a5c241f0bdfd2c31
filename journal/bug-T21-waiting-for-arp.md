# T21. Messages wait for ARP in the gateway's own socket

Status: fixed

**Who found it.** A tester, on real processes.

**How it showed.** A PLC's link was down for 2.5 s. It then got about 97 commands at once, up to 2 s old, with no `late` line. If the kernel gave up first, 152 vanished with no `lost` line.

**Cause.** A send that succeeded was taken for the hand-over. But the kernel holds a datagram for up to 3 s while it asks for the next hop's address.

**Fix** (`adapters/unsent.rs`). If a socket has had unsent bytes for 10 ms, the kernel is asked for the route and the neighbour's state. While it is resolving, nothing more is sent, and each message is a numbered loss.
When the wait ends, the messages that were held are named: as lost if the kernel dropped them, and as late if their deadline has passed. This covers gateways, and both ends of a two-way entry.

**Tests.** `no_message_waits_for_a_gateways_host_in_silence` and `no_request_waits_for_a_servers_host_in_silence`, which failed before the fix. No test has a router, IPv6, frames or a client on another host.

**Cost.** One more system call for each batch to another host. A stream with a deadline of seconds now loses messages in such an outage that the kernel would have delivered in time. Held messages are named only when the wait ends, up to 3 s later.

**Limits.** Nothing can take a datagram back from the kernel, so the first message or 10 ms of a wait can still arrive late, with a `late` line. A wait that ends before the next message or maintenance (50 ms) is not seen, like a delay of the network behind the gateway. A two-way flow that is forgotten during its wait, because 256 others are newer, names nothing.
