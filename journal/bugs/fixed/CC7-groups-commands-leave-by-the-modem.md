# CC7. With the LAN down, a group's commands left by the modem

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** The PLC got 0 of 20 commands, and a host on the modem's link all 20. They counted as received.

**Cause.** The group's route went with its interface, and the default route took its place. G18 had mended only the listening side.

**Fix.** One rule now chooses the interface for both directions: `interface`, an IPv6 number, or the group's route. For a route, see [VF2](VF2-group-is-sent-to-against-the-hosts-routes.md).

**Limit.** With none of these, the host's routes choose, as they did. That includes a start while the routed interface is down.

**Test.** `no_message_for_a_group_leaves_by_the_default_route_once_its_own_link_is_down`, which failed before.
