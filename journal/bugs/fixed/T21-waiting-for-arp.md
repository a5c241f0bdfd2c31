# T21. Messages wait for ARP in the gateway's own socket

Status: fixed

A gateway now waits for [the kernel's receipt](../../decisions/gateway-receipts.md) of each send. The five cases that 0.2.0 left open are tests on a real kernel, in `hawser-cli/tests/program/gateways/receipts.rs`.
The fix that is described below has been deleted.

## Up to 0.2.0

**Who found it.** A black-box test, on real processes.

**How it showed.** A PLC's link was down for 2.5 s. It then got about 97 commands at once, up to 2 s old, with no `late` line. If the kernel gave up first, 152 vanished with no `lost` line.

**Cause.** A send that succeeded was taken for the hand-over. But the kernel holds a datagram for up to 3 s while it asks for the next hop's address.

**Fix** (`adapters/unsent.rs`). If a socket has had unsent bytes for 10 ms, the kernel is asked for the route and the neighbour's state. While it is resolving, nothing more is sent, and each message is a numbered loss.
When the wait ends, the messages that were held are named: as lost if the kernel has given up on their neighbour, and as late if their deadline has passed or their fate is in doubt. This covers gateways, and both ends of a two-way entry.

**Tests.** `no_message_waits_for_a_gateways_host_in_silence` and `no_request_waits_for_a_servers_host_in_silence`, which failed before the fix. Neither has a router, IPv6, frames or a client on another host.

**Cost.** One more system call for each batch to another host. A stream with a deadline of seconds now loses messages in such an outage that the kernel would have delivered in time. Held messages are named only when the wait ends, up to 3 s later.

**Limits.** Nothing can take a datagram back from the kernel, so the first message or 10 ms of a wait can still arrive late. It gets a `late` line, except in the [cases below](#what-the-last-attack-found). A wait that ends before the next message or maintenance (50 ms) is not seen, like a delay of the network behind the gateway. A two-way flow that is forgotten during its wait, because 256 others are newer, names nothing.

## What the attack found

A black-box test attacked the fix on real processes. The first two faults, and the last one under "Still open", were new with it.

1. **Messages were both delivered and reported lost**, up to 329 of 7,200, if a dead router on another interface had the address of the live one. Neighbours were matched by address alone, so bytes that waited for the device counted as held.
   Now one neighbour is asked for, on the route's interface, and the route is asked for with the source address and the scope. A held message is lost only if that same neighbour is seen to have failed. No entry, no route, no answer and a new round of questions are all doubts, and give `late`.
   Tests: `a_dead_neighbour_with_the_same_address_on_another_link_costs_no_message` failed before. `a_held_message_is_lost_only_if_its_own_neighbour_has_failed` fails with the old verdict put back. No test has a rule by source, or a scope.
2. **The thread spun in netlink** while the server of 200 two-way clients was absent: 45 to 60% of a core, and another peer's urgent stream missed up to 11%. Each held flow read the whole neighbour table every 10 ms.
   Now the held flows of an entry together ask about 1,000 times a second at most, for one neighbour. While one of them still has unsent bytes, the others look at their sockets only every 10 ms.
   Test: `many_held_flows_ask_the_kernel_little_and_are_all_named_at_once`, which fails with the old interval put back. No answer is shared between flows: an old "resolving" beside a socket that has just emptied would give a wrong verdict.
3. **A two-way end that stopped during a wait named nothing**, and its requests arrived 2 s late. It now names what is held as late before it closes its sockets. Test: `a_two_way_end_that_stops_names_the_request_that_still_waits`, which failed before.

The black-box test's scripts were then run again. 1: none of 7,200 was reported lost, over IPv4 and IPv6. 2: none of 3,000 missed, with 15% of a core against 12% before the outage, also with 500 other neighbours. 3: each late request and reply had its line. A black-box test then attacked these changes: 14 runs with IPv6, routers and rules by source held, and [three cases](#what-the-last-attack-found) did not.

**Cost.** The question for one neighbour needs Linux 5.0. On an older kernel no wait is seen. A message that the kernel drops when its queue overflows, or when an interface goes down, never arrives. It is named as late, but not at all if the host answers before its deadline.
With 256 held flows, a flow can stay held for 256 ms after a change of route, or after its client is back while another is not.

**Still open.** The kernel can give up, and another socket can make it ask again with success before the next look, as with two streams to one host. The dropped message is then taken for sent: it is named as late if its deadline has passed, and otherwise not at all.
Test: `a_message_that_was_dropped_just_before_its_host_came_back_is_named`. The socket's `EHOSTUNREACH` would tell. That was not tried, because the error queue also serves the check for a listener.
The route is asked for without ports, so a route with several next hops, or a rule by port, can give the wrong neighbour. This is by reading.

A host that needs 30 ms to answer ARP, as over Wi-Fi, costs about 15 numbered losses for each resolution at 1,000 messages a second. Before the fix they arrived in time. Test: `a_host_that_is_slow_to_answer_costs_no_message_that_has_time_left`.
The black-box test proposed to send on until the oldest waiting message runs out. That was not built: a slow host and an absent one look alike until then, so a whole deadline's worth of commands could arrive seconds late, and the kernel's queue could overflow with no line. The fix stays, because silently late commands were worse than these numbered losses.

## What the last attack found

A black-box test found three more cases, on real processes, at 437369a4. All are open: no fix was tried, for lack of time. None is new with the fix.

1. **An epoch ends within the first 10 ms of a wait,** as when a sender sends one command and exits. The command arrived 2.03 to 2.06 s old with no line, in 7 of 8 runs. The receiver can log a clean end.
   `end_epoch` names messages only if they are known to be held, and `look` does not ask the kernel that early. A lead is to ask at once when an epoch ends.
   Test: `a_message_that_begins_to_wait_just_before_its_epoch_ends_is_named`.
2. **A burst overflows the kernel's queue, and the host answers before the deadline.** Of 200 messages of 1,200 bytes with a deadline of 5 s, 38 to 54 never arrived and had no line, in 3 of 3 runs.
   All of the first 10 ms goes to the kernel, whose queue (`unres_qlen_bytes`) drops its oldest. Once the neighbour is known, only messages whose deadline has passed are named.
   Test: `what_overflows_the_kernels_queue_is_named_though_the_host_answers_in_time`.
3. **An IPv4 route has an IPv6 next hop** (`via inet6`). No wait is seen, and 96 or 97 commands arrived up to 2.05 s old with no line, in 3 of 3 runs.
   `NextHop::read` reads `RTA_GATEWAY`, and such a route has `RTA_VIA`. Test: `a_wait_for_the_ipv6_router_of_an_ipv4_route_is_seen`.

The first two tests give `Unsent` the kernel's answers, so that no timing decides them. The third asks a real kernel.
