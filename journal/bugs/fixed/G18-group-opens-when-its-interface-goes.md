# G18. Group opens when its interface goes

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** A route tied a group to the LAN. After that interface was set down, the gateway carried datagrams from the modem's link.

**Cause.** The route went with its interface, and a group with no route was joined everywhere. An IPv4 socket also heard each interface that another program had joined.

**Fix.** The file names the link, with the new key `interface`. A gateway joins only there, and each read drops what came in elsewhere. A route for an IPv4 group still names it, since the manual advised that, but no wider route takes its place. A group with no name is heard nowhere, with a warning and an alarm. To refuse the file would keep a crane with all its streams from starting after the upgrade.

**Cost.** A file that relied on "every interface" needs the key. One control message for each datagram from a group. A gateway at a link-local IPv6 group has its port at every address.

**Test.** `no_gateway_hears_a_link_that_was_not_named_also_once_its_own_is_down`.
