# Networks and kernels that misbehave

**The problem.** Cases in network namespaces, made from the trouble that users of other transports report, all failed at a4f87b33. Each row is one run of its case.

| case | at a4f87b33 | now |
| --- | --- | --- |
| W4: a name has both families, and the modem only IPv6 | no connection | nothing missed |
| W6: a router drops what is ECN-capable | no connection | nothing missed |
| W6: a router marks everything | a target rate of 0.05 Mbit/s | 28 Mbit/s |
| W7: the tunnel has a route to a listener's peer | the path is dead | nothing missed |
| W8: the host's firewall refuses each send | advice about keys | `send_fails`, with the error |
| V6: one route refuses GSO | 1,274 bytes in each send on the others | 9,613 |
| V8: four ARP probes are lost | 968 ms lost | none |
| V9: routing rules by port | a false `shared_interface` | no warning |
| V10: `interface` before Linux 5.7 | advice about ports | the kernel's version is named |

**ECN** (`hop/ecn.rs`). Dropping, clearing and overwriting have one sign in common: no datagram arrives ECN-capable and unmarked. So one bit in the trunk's Ack does the work
of QUIC's three counters. Datagrams with no symbols are not ECN-capable, but for tests. Otherwise a route that begins to drop ECN would look like a cut, and no Ack could say more.
The reader judges marks by itself, since a router may also mark what was not ECN-capable, and that is why `ecn = false` did not help. The cost: a queue that marks every
datagram for over a second is seen only by its delay. Many networks clear the field and do no harm, so the result is a field of the status and no alarm.

**Names** (`sockets/names.rs`). The addresses of one name could have been entries of a pool. But each would attach to the same relay, and take the attachment from the others.
So the socket layer swaps the address, as it swaps a dead source port, and the protocol sees one relay.

**The tunnel** (`hawser-io/src/detours.rs`). A host route around the tunnel, as some VPNs add, would send the users' own packets for that address in the clear. A table of the
tunnel's own with a rule by mark would hide its routes from `ip route`, and change which route wins. Answering always by the interface of arrival would break hosts that route
asymmetrically on purpose. So a send names its interface only where the route leads into this process's tunnel. The kernel is asked in the background, so the first answer or two can still
enter the tunnel, and a route that is added later is seen within 10 s. Where no interface can be chosen, the obstacle is `tunnel_loop`.

**Neighbours.** `MSG_CONFIRM` belongs to a whole `sendmmsg` call. Set on every call, it would keep a dead neighbour's entry for ever. So only a datagram that follows an Ack has it, at most every 400 ms.
The table's size is a setting of the whole machine, so `packaging/sysctl.conf` raises it. That was not tried with over 1,024 neighbours.

**Netlink** is asked on a thread that lasts for one question, and so is in its caller's network namespace. A worker only looks whether the answer has come.
