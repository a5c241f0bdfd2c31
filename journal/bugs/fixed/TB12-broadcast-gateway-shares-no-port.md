# TB12. A gateway at a subnet's broadcast address shares no port

Status: fixed

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** Another program's bind with `SO_REUSEADDR` failed.

**Cause.** Only a multicast group and 255.255.255.255 were shared.

**Fix.** So is the broadcast address of any network that the host has when the gateway opens. It cost nothing.

**Test.** `a_gateway_at_a_subnets_broadcast_address_shares_its_port`, which failed before.
