# X2. One forged ICMP message makes a centre fragment a path for ten minutes

Status: fixed

Each trunk now [finds its own MTU](../../decisions/mtu-of-each-hop.md), ignores ICMP, and splits a record only on a hop that is too narrow. What follows is about the mechanisms that this replaced.

**How it showed.** One "fragmentation needed" that named only two addresses made a centre send about 300,000 fragments in 5 s, without GSO.

**The cause.** The sockets of paths and relays obeyed the kernel's path MTU, which any ICMP message can lower.

**The fix** is the socket option `verifies_icmp`. Such a socket ignores the kernel's path MTU.

- *IPv4* datagrams leave without the DF bit. An honest router then fragments them by itself, and no ICMP is needed.
- *IPv6* routers cannot do that. The socket reads each "packet too big", and believes it only if it quotes the first 64 bytes of a datagram of the last 2 to 3 s (`hawser-io/src/icmp.rs`).
  Long datagrams to that destination are then fragmented, as before. Reading ICMP makes the kernel fail the socket's next call, so such a call is made again.

*A6.* A first patch ignored ICMP and kept the DF bit. Behind an honest narrow router it lost 3% of a video and 1 of 10 rare messages, until the search for the MTU had ended.

**The tests** are in `program/icmp.rs`, with a real router in a namespace. Each covers runs of datagrams and single ones. The forgery's test fails with the old IPv4 option, and so does that of the narrow IPv4 router.
The test of the IPv6 router fails if no message is believed, and that of another peer's error if no call is repeated.

**The first cases.** `x2_forged_icmp.py`: no fragment and no loss after the forgery. `narrow_router.py`: nothing lost of commands, video or rare messages, in IPv4 and in IPv6.

**The cost.** The kernel gives each IPv4 send an id, from a table that the cores share. Each IPv6 datagram over 1,280 bytes is hashed, into a table of 128 KiB for each port. An empty read of an IPv6 socket takes a second system call.
I did not measure these. A narrow IPv4 router now does the fragmenting that the host did. One that refuses is a black hole, which the search for the MTU finds.

**What is left.** Somebody *on* an IPv6 path can quote a true datagram, and is then an honest narrow router in every way. Ignoring it loses messages behind the honest one, as A6 shows.
So no fix can give both no fragment and no loss, and the expected failure stays. Its cost is [bounded](#a-bound-on-fragments) now.

## The attack

A separate review attacked the fix.

- **Found: forged ICMPv6 messages made the socket drop its own datagrams.** Each message that waits makes one call fail, and a send gave up after four tries. A burst of 5,000, with no true quote, cost the next datagram.
  Nor did anything limit the time to read them. Now a socket reads 1,000 in a second, and is then deaf to them until the next. Test: `a_flood_of_messages_costs_no_datagram_and_a_router_is_heard_after_it`, which failed before.
  The cost: during such a flood an honest narrow IPv6 router is a black hole, until the search for the MTU has found it.
- *IPv4 without the DF bit.* Behind an honest router with an MTU of 1,280, the search does not start, and the router fragments for good. Before the fix the host did that. Neither build lost a message (`narrow_router.py video`).
  If the far host drops fragments, both builds lost about 3% of ten seconds (161 before, 171 now), and made only about 340 fragments, so the search had found the MTU.
  By reading, one case is new: where a firewall drops the router's ICMP, the search used to find the MTU and raise `mtu_too_high`. The router now fragments, with no alarm.
- *Two IPv6 tests* failed if the process stood still for 2 s between a datagram and the reading of its ICMP, since the quote was then too old. They now measure that time, and start afresh if it was that long.
  The clock alone decides this, before the outcome is known. Their assertions are the same. The test of the attacker on the path now sends its datagram once, just before the forgery is read.

I did not try a lasting flood against whole endpoints, fragments on a lossy link, or a cure for what is left.

**A third review** read the limit on ICMP messages, and found no fault. The two IPv6 tests are as strict as before: they start afresh only after a measured stall, and before they judge the route.

## A bound on fragments

A socket now fragments at most 10,000 datagrams in a second, if its thread has run for 80% of that time. A destination that needs more gets no fragments for as long as its router goes on answering.
That path is then a black hole for long datagrams, so the search finds its MTU, and X1's rule weighs the shorter symbols. With no bound, a test made 200,000 in under 2 s, so 10,000 take under a tenth of a thread.
The tests are `a_busy_thread_stops_fragmenting`, and two in `hawser-io/src/icmp.rs`.

A first version did not ask whether the thread was busy, and so lost messages for nothing. `narrow_router.py` was changed to 16 cranes of 1,000 messages a second on one IPv6 path, and played on idle cores:

| build | lost of 160,000 | fragmented |
| --- | --- | --- |
| 05bc39f0 | 0 | 178,587 |
| the first version | 5,615, all in the first second | 9,996 |
| now | 0 | 233,938 |

**The cost.** A busy thread that sends so much through honest narrow IPv6 routers loses that path's long datagrams until the search has ended, once in each session. The second row shows how many.
Every narrow destination that is sent to in the rest of that second is refused too. **What is left:** a thread that shares its core never counts as busy, and fragments as before.

A separate review covered the bound, and found no fault: a refusal always lets the batch go on. The unit tests fail without the rule of the busy thread, if a refusal is forgotten, and if it never ends.
The test of somebody on the path is as strict as before. The honest narrow router was not played again.
