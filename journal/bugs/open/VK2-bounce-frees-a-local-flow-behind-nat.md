# VK2. One ICMP error frees a masqueraded flow of the console's own host

Status: open

**Found by** the outside test of the last fixes of control and tunnels (a model).

**How it shows.** VH2's case, with the panel on the console's host, bound to its LAN address. A write from after a release reaches the PLC after the take. c538f867 has it even with no error.

**Cause,** by reading. The datagram has the whole hop limit, and the kernel finds no socket at the translated address, so it counts as a closed socket's.

**Fix.** No time. To try: call it closed only if no socket at any address has that port.

**Test.** Its script is expected to fail.
