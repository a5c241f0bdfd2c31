# Only a reader says `received`

**The problem.** Three things lie between a gateway's send and the application's socket, and each lost messages that counted as `received`:
[another core](../bugs/fixed/FD3-steered-loopback-overflows-silently.md), [a NAT rule](../bugs/fixed/FD4-published-port-counts-as-received.md), and the input firewall.
Linux counts no arrivals for a socket, and a service has no right to read the rules.

## What was tried

| option | outcome |
| --- | --- |
| look at the socket after each send, and confirm if it has grown | not built. It doubles the questions, and a quick reader, or RPS, leaves nothing to see |
| a probe that follows the message | not built. What passes the same rules reaches the application |
| count what is on its way against the room | not built. Nothing tells a datagram on its way from one that was read |
| infer each 50 ms of messages from a trace, the host's count of dropped input, and the socket's drops | built, mended three times, and deleted |
| **call all of it `passed_on`** | chosen. We had first rejected it, since it names nothing and ends `received` for every gateway |

The inference read `InReceives` less `InDelivers` once in 50 ms (73 µs on 32 cores), and around single sends while that grew. On a quiet host it named all 400 messages that a firewall dropped, with an alarm.
But a flood at the firewall made 399 of 1,000 sound messages `late` (FD8). A test of chance mended that, a stalled thread defeated the test (FL2), and one stray packet ended `received` for an epoch (FD9).
The next outside tests found ten more cases:

| on the host | it said |
| --- | --- |
| a rule on length or rate (XL1), other cores' traffic (XL15), fragments on a bridge (XF6), 120 gateways on a thread (XF16) | `received` for 240 of 240, up to 60 of 60, 250 of 250, and about 480 of 740 dropped messages |
| no trace (XL5, XF12), a rewrite or `tproxy` on input (XL5, XF7), a second address (XF5) | `received` for all |
| a container's restart (XL4), a reader whose own sends are dropped (XF15) | `lost` for 18, and `late` for up to 476 of 750, that were read |

Our wrong guess was that the cases were few enough to list. Each counter is shared with other traffic, and each trace speaks of another datagram.

## The rule

- **`received`** needs the reader's own word. Rings and the library have that. Gateways, two-way entries and tunnels do not, so their epochs are `Unseen` from the start.
- **`lost`** means that the message did not leave in time, or that an error is about it and no other (`adapters/unheard.rs`).
- **All else is `passed_on`.** If a socket's own count shows a drop, the messages of that time are named `late` (`adapters/overflows.rs`), so that the dropped one has a number. Most of them were read, so the sender does not count them as lost.

The check for room and [the receipts for ARP](gateway-receipts.md) stay, since they prevent harm. So does one trace a second on loopback, which only turns those receipts on if a NAT rule leads to another host.
Receipts for every send on loopback would need no trace, but would cost a second system call for each.

## What it costs

- A sound stream at a gateway counts as `passed_on`. The status, the incidents, the alerts and the service level never told that from `received`. A query of `hawser_sent_outcomes_total` must add the two.
- What the host's firewall drops silently has no number in the log, and raises no alarm. A framed reader still sees the gap. We did not keep the counters for the alarm alone, since XF15 showed it false too.
- A `reject` rule, or a closed port behind a container's proxy, raises `no_listener` and names nothing.
- Each Tally of a gateway's stream has an Unseen frame of a few bytes before it.
- A busy stream asks for its socket's drops 20 times a second more. It had used what a later send saw, but an earlier message could still be in a queue then, and got no number.

No thread reads `/proc` for this any more. Neither was timed.
