# A two-way client is never pushed out

**The problem.** In 0.2.0 (a4f87b33) an entry kept 256 clients, and a new one replaced the idlest. With 300 clients and a slow server, 44 replies vanished with no line ([T23](../bugs/fixed/T23-two-way-replies-never-come.md)).
An epoch's end closed all sockets in one turn, which took 36 ms for 3,072 ([T12](../bugs/fixed/T12-two-way-ports-of-two-endpoints.md)).

| option | outcome |
| --- | --- |
| a higher bound | only moves the case |
| number what the kernel discards at a forgotten socket | not built. The reply is still lost, and the socket must be tied to its stream again |
| **refuse the new client,** as RFC 6888 (REQ-11) asks of a NAT | every reply is delivered, and each refused request has a number |

A socket now lives until its client has been silent for two minutes, whatever else ends. That replaced both the eviction and the separate store of forgotten sockets. A worker closes at most 64 in each maintenance.

In one run of each on a busy machine, 3,072 clients asked before the server answered any. 0.2.0 delivered 237 replies, and this design all. When their console then stopped, the worst delay of another peer on that thread was 46 ms, against 11 ms now.

**It costs** open sockets. By calculation, an entry has 4,096 clients at once, up from 256, but takes only 34 new ones a second for ever, down from 100. The sockets of an ended epoch count against the shared ones too.
`max_clients` raises the limit. The default is no higher because three endpoints with 10,000 sockets each once took all the ports of their host.
