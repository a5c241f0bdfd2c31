# XL3. After a restart in an outage, the last word of the link is `link up`

Status: fixed for cranes' and hosts' own streams

Found by the outside test of clients (a model), on real processes.

**How it showed.** A crane's service restarted while its paths were cut. Ten seconds later its framed reader and its ring still had `link up`. So they had after the peer's clean stop.

**Cause.** The link was reported only within an epoch, and the outage kept the next one from beginning.

**Fix.** A stream leaves a note once it has said `LinkUp`, and its successors find that. If it has no epoch and its peer is not heard for a second, it says `LinkDown`. A stream that was never up says nothing, so a start is as quiet as before.
The first try erased the note at `LinkDown`. A program then missed that word in one of five runs with stops, probably because its service had ended just after it.

**Cost.** The file of notes outlasts a clean stop, with 64 bytes for each stream. A peer that stops for over a second now gets a `link_down` line.

**Left.** A boot loses the note, which matters to a reader on another host. A released crane has no peer to miss. A desk's ports get their word from its switchboard. After a crash, a framed reader gets no end of the open epoch.

**Tests.** `a_framed_reader_hears_that_the_link_is_down_although_it_has_no_epoch` and `so_does_a_program_on_a_ring`, which failed before.
