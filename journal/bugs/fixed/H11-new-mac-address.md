# H11. An Ethernet tunnel is dead for up to 50 s after a restart

Status: fixed

**How it showed.** After a restart of one end, pings came back 29 to 50 s after the new epoch.

**Cause.** Each new TAP device got a random MAC address, and the peer's host went on sending to the old one.

**Fix.** The address is a hash of the device's name and its IP addresses. Those are unique on its network, and unlike a public key they outlast a change of keys or of peers.
A device with no IP address uses this end's public key and the connection's id. A device that the operator has made keeps its own address.

**Test.** `tunnel::an_ethernet_tunnel_keeps_its_mac_address_across_a_restart`.

**The first case** (`cases.py H11`): the address stays, and pings come back at once.

**Cost.** On a host whose udev set a lasting address, the address changes once.

## The attack

**Two ends with the same first address got one MAC address,** also when their other addresses differed. The test has that case now, and failed. All the addresses are hashed, in sorted order.
By reading: ends with no address and no peer all got the same one. They now keep the kernel's random one; no test has that. Ends with no address but with a peer differ, as the test shows.

Two devices with the same name and the same addresses still share a MAC address. On one network their IP addresses would clash too, and a console and its standby gain by it. The guide says so.
With no addresses, it changes when the first peer or the key does. `cases.py H11` passes.

**A third review** read the new hash, and found no fault. The test only gained a case.
