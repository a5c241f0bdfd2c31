# G2. An application that starts on an unframed gateway loses messages with no `lost` line

Status: fixed

Found by the outside test of connectors (a model).

**How it showed.** At 2,000 messages a second, an application opened its socket and read only 0.3 s later. About half of its starts lost 11 to 97 messages with no line.

**Cause.** The gateway took "nothing listens" for "the room cannot be known", and sent blindly for 100 ms. It also kept an answer about one socket for its successor.

**Fix.** The `Outlet` asks `sock_diag` before each send, and keeps no answer. So two-way UDP and the host's other addresses now have the check too.

**Options that were rejected, by reasoning.** To ask after the send: a client that reads one reply and closes would have that called lost.

**Cost.** One netlink question for each send to this host, where there was one for each socketful without frames, and none with them. That took 15% of a centre, so [the runs of one batch now share an answer](../../decisions/what-is-left-at-a-sender.md#the-gateways-question).

**What stays open.** With RPS, the answer leaves out what another core has yet to queue. So a burst at the brim of a socket can still overflow it unseen.

**Tests.** `an_application_that_has_just_started_loses_nothing_without_a_number`.
