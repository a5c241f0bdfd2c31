# A fresh reading of control, the gateways and the sender's reports

The code was read against the manual. Each promise was then tried on real processes, in network namespaces on one busy machine. Clients recorded what they sent and got.

## The promises, and what was tried

| promise | trial | outcome |
| --- | --- | --- |
| A listed crane obeys only a take since its boot. A restart, a reload, a new key or an upgrade keeps the controller. A release holds, also with a damaged file. Each message is from the console that was last named | 13 random runs of 150 s, 5 with no list and 7 begun on 0.2.0: 1,015 commands among kills, pauses, reloads, new ids and keys, boots, and old, empty, full or damaged disks | held for all 328,000 messages |
| The same for a fleet, with `take --waiting` and `take_waiting` | 40 cranes and a relay, upgraded in random order; then half of them boot. Four runs | held |
| `take --waiting` takes only a crane that waits | another console takes it, or takes and releases it, during a cut | fault 1 |
| A container needs a take, and a failing disk blocks no takeover | an own, full or read-only `/dev/shm`; a read-only disk | held |
| A confirmed release holds on its host | a service, a trial by hand, and the service again | H21 |
| Nothing that was written without control arrives | TCP from behind a console, with a release in a cut, restarts and a port scan | faults 2 and 3, H20 |
| Frames cover each number once, in order | ARP and IPv6 outages of 1 to 10 s, with cuts or a sender that overflows; 6,000 short outages | faults 4 and 5, H23 |
| An ICMP error raises an alarm and no `lost` line. On the own host each message is a numbered loss | both families, no route, `ip_nonlocal_bind`, a second address | fault 6 |
| A two-way reply reaches only its client, and a refused request has a number | 1,500 clients, five hand-overs, a crash, and a server that repeats old replies | held. With 20,000 open files, the second hand-over left room for no client: see `docs/limits.md` |
| Multicast and broadcast work | both ways at once, and two interfaces | faults 7 and 8. An interface with no carrier drops a multicast with no line or alarm |
| What a sender calls confirmed was delivered or numbered | 15 kills and stops under traffic; a kill during an ARP outage | H22 in the second |
| A dead or untaken crane counts as down | at the controller, a standby and the crane | held; fault 9 |

The earlier scripts for the stale write, multicast, ICMP errors and keyframes pass. The one for stored files passes its checks of files, and then stops: it gives old ends a new relay.

## Found and mended

Each has a test that failed first.

1. A take of a waiting crane undid another console's take and release of the last second.
2. After a release that the crane never heard, a take let a TCP write arrive, 1.7 s old.
3. After 20,000 refused connections, the tunnel reset an idle one.
4. Frames of losses overtook messages that waited for ARP.
5. A message overtook the fragments of a long one that had waited.
6. At a host's second address, messages with no listener got no numbers.
7. A subnet's broadcast that was carried both ways went round for ever: one datagram arrived 475 times in a second. No file shows that an address is a broadcast, so gateways now skip their own echoes. That replaces the refusal of such files.
8. A gateway at `[ff15::1%3]` carried another interface's datagrams.
9. One second of outage showed as 100% missed at a standby.

[H20](../bugs/fixed/H20-restarts-forget-a-write-without-control.md) has since been fixed. So have [H22](../bugs/fixed/H22-confirmed-before-the-gateway.md) and [H23](../bugs/fixed/H23-number-with-no-frame.md). [H21](../bugs/fixed/H21-service-misses-a-trial-by-hand.md) has been mended since.

## The tests that had changed

| test | verdict |
| --- | --- |
| `keyframes_of_the_largest_burst_...` | was weaker. Its first form is back, as [K15](../bugs/fixed/K15-the-keyframe-that-a-cut-meets.md), and misses the same 21 of 7,995 |
| `an_old_term_never_beats_...` | had lost its exact list of controllers, which is back |
| `no_console_that_comes_back_...`, `another_id_that_runs_beside_...`, `removing_the_list_...` | each now expects a stop where the crane went on. That is the stated cost of the design, and none admits a wrong console |
| `a_port_stays_bound_for_two_minutes_...` | weaker, by design: a port was also bound during its rest, and now another program may get it then |
| the expected failures of O1, O2, T12 and T30 | demanded the impossible. Those of O1 and T30 have strict successors |
| the consoles' judge and swarm, the other tests of disks and hand-over, receipts, and two-way clients | as strict or stricter |

## Not tried

A real boot, loss of power, container engine or systemd; clocks that go back; replayed packets on real processes; Ethernet tunnels; the C and Python interfaces; replies that are minutes late; any bound on time.
The model checker was run but its changes were not read, nor were the deleted unit tests of the old gateway.
