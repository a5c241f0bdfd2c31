# The sockets mend themselves below the protocol, and the kernel is asked what is wrong

**The problem.** Version e54722b was tried between network namespaces with the troubles that LTE modems have in the field. A dead NAT entry kept a path
down until a restart. A modem that reset was unused for 30 s. One missing `bind` address stopped the service. Three paths on one cable looked healthy, and every fault of
the host was blamed on the keys.

## A new source port

1. *Give each silent connection a new socket.* Not built. Cranes that recover at different times would each keep another socket, up to one for each of
   4,000, and connections on different sockets cannot share a hop to their relay.
2. *Replace a socket on which nothing is heard.* Not built. One dead flow stays dead while another peer on the same socket works.
3. *Move each flow, which is a remote address, by itself.* Chosen. That is the unit that a NAT has an entry for. The protocol keeps its number for the
   socket, and sees what it sees when a NAT rebinds. A binding has at most eight ports.

Silence alone is not enough. If only the way out is dropped, a listening peer goes on sending to the old entry, so the flow is heard for ever.
The protocol therefore notices reports that never advance (`path/one_way.rs`), and such a flow moves too. The port on which a flow was last heard stays open: it may
be carrying commands, and closing it would turn half a fault into a whole one.

*Left as it is:* after such a move the peer goes on sending to the old port, until the hop is next renewed. A NAT that counts only outgoing packets will drop that
entry first, and the path then opens a new hop, as after any rebinding.

## A modem that resets

The index of the interface was part of the settings, and was found by the thread that also waits for the DNS. Netlink events would need a socket and a
thread, and still a check after missed events. Instead each worker asks its own sockets every 50 ms whether their interface is still there. That is one
`getsockopt` for each socket that names an interface. `if_nametoindex` is no substitute: for a missing name, under root, it runs `modprobe` and blocks.
A missing address needs no code at all, with `IP_FREEBIND`.

## Naming the fault

Reading `rp_filter` and the routing table would mean copying the kernel's rules for policy routing, multipath and loose mode. So the kernel is asked to route
a datagram out, and its answer back in. One trap: for a socket that is bound to an interface, the kernel invents a route where there is none, so that question
is asked again with `RTM_F_FIB_MATCH`. A running service names a fault only for a path that is silent, since unusual networks work in spite of some.

The link flapped because a peer that hears nothing becomes idle, and never answers the request to wake. Each request timed out between two of its
keep-alives: 16 times in the last 4 s of a test. Its keep-alives now count for the link's state. The rules for replacing a peer are unchanged.

## Measured

Between namespaces, through a masquerading router, on a busy machine (`program/modems.rs`; run it with `--show-output`). The status is sampled
every 0.25 s, which is in each figure. A stream over the other path missed nothing in any of them, at a deadline of 2 s.

| trouble | e54722b | now |
| --- | --- | --- |
| the NAT gets its rule after the crane has started | down after 120 s | 1.8 s |
| the source port is dropped, both ways; outwards only | down after 60 s | 2.3 s; 2.4 s |
| the same through a relay, busy; idle | not tried | 2.5 s; 3.6 s |
| the modem is made again, with the name server silent | 12 to 30 s | 0.23 to 0.49 s, three times |
| the `bind` address comes after the start | the service exits | 0.26 s |

**Not tried:** a real modem, and a carrier's NAT.
