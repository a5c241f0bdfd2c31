# H11. An Ethernet tunnel is dead for up to 50 s after a restart

Status: fixed

**How it showed.** After a restart of one end, pings came back 29 to 50 s after the new epoch.

**Cause.** Each new TAP device got a random MAC address, and the peer's host went on sending to the old one.

**Fix.** The address is a hash of the device's name and its first IP address. That is unique on its network, and unlike a public key it outlasts a change of keys or of peers.
A device with no IP address uses this end's public key and the connection's id. A device that the operator has made keeps its own address.

**Test.** `tunnel::an_ethernet_tunnel_keeps_its_mac_address_across_a_restart`.

**The first case** (`cases.py H11`): the address stays, and pings come back at once.

**Cost.** On a host whose udev set a lasting address, the address changes once.
