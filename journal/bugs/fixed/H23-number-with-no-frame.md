# H23. A number can get no frame of a message or a loss, as the kernel gives up on a neighbour

Status: fixed

**How it showed.** A framed gateway sent fragmented messages over IPv6, through outages of 1 to 10 s. A trial version looked at the held message before each send. In 2 of its 3 runs, one of about 10,000 numbers had neither frame.
One of the two had a `late` frame. The present code looks less often, and 8 runs of it showed no gap, but nothing in it rules one out.

**Cause.** Not traced. By reading, there are two races in `adapters/outlet.rs`. The socket can be empty just before "host unreachable" comes, and the message is then only named `late`.
And a datagram that the kernel drops straight after its send, with no receipt, counts as handed over.

**Fix.** A datagram with no receipt is no longer taken as handed over. It gets an inquiry (`adapters/fate.rs`), which has no I/O and gives the one verdict. If its receipt was certain, an empty socket means that it was dropped.
If not, the inquiry waits 20 ms more for the error. A fragmented datagram's receipt is certain too, if one as long has had one and this one was seen to wait: of 690 lengths, at two MTUs and in both families, all had theirs.
A message that the kernel drops after its epoch's end now gets its `lost` frame too.

**Tests.** `mcast_probes 0` makes the second race certain: `a_datagram_that_is_dropped_straight_after_its_send_has_the_frame_of_a_loss`. `a_fragmented_message_that_is_dropped_in_silence_has_the_frame_of_a_loss`.
Both failed before. The first race is played in `an_error_that_comes_just_after_the_socket_is_empty_still_decides`.

## Unknown is no longer good

After one such datagram, the later ones with no receipt counted as handed over. Each is now named `late`. Test: `each_fragmented_message_that_is_dropped_straight_after_its_send_is_named`.
**Cost:** on a route that gives fragments no receipt, every long message is named, although it is sent. To refuse all long messages would have stopped programs that the manual allows. No real IPsec route was tried.
