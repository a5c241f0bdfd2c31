# T20. A gateway's bursts overflow the reader's socket, with no `lost` line

Status: fixed

**Who found it.** A black-box test, on real processes.

**How it showed.** 2,000 messages a second had a deadline of 2 s, and four blackouts of 0.5 s. A reader that only called `recv`, with the default buffer, missed 4,000 to 8,000 of 30,000 with no line.

**Cause.** An ordered stream holds everything behind a gap, and the gateway then sends it back to back. The kernel tells the sender nothing of a full socket.

**Fix** (`udp/egress.rs`, `hawser-io/src/receive_queue.rs`). A gateway with no frames asks the kernel how full the reader's socket is, and counts down from that. It sends only what is sure to fit. The rest get `lost` lines. The guide now says how large that socket must be.

**Test.** `what_the_applications_socket_has_no_room_for_is_a_numbered_loss`, which failed before the fix.

**Cost.** One netlink request whenever the known room is used up: about every 60 messages of 1,200 bytes with the default buffer. The last few kilobytes of the buffer are not used.

**Limits.** The burst is not paced, so a small socket still loses messages, now by number. Pacing needs a queue and a timer in the adapter, and was not built. The room is not known for an address that is not loopback, without `udp_diag`, or if others send to the same socket. Two-way flows do not ask.

**What the attack found.** A black-box test found that the check was off for `gateway = "[::ffff:127.0.0.1]:7301"`: a reader missed about 700 of 6,000 with no line. The gateway now sends to the plain address. Test: `the_room_is_known_at_a_loopback_address_in_its_ipv6_form`, which failed before.
A black-box test then attacked this fix and that of [T21](T21-waiting-for-arp.md) together, and 14 runs with IPv6, routers and rules by source held.

## The limits, mended later

[G9](G9-two-way-overflows-silently.md) covers two-way flows, framed streams and the host's other addresses. Another sender can still take the room between the question and the send. So if a batch leaves the socket over half full, its drops are read again.
If they have risen, the batch is named `late`, and its sender counts it as missed. Test: `a_message_that_a_crowded_socket_may_have_dropped_is_not_confirmed`.
Left: a kernel with no `udp_diag`, a listener at a group, and another sender that fills half the socket during one send.

With no `udp_diag`, and at a group, the sender now counts the messages as `passed_on`, and not as `received`: see [O1](../limits/O1-no-listener-no-numbers.md). Those two cases were not played, and get no `lost` line.
