# N10. A long steady latency was cut short
Status: fixed

**How it showed.** With a latency of 8 s and 2,000 messages a second, every message was delivered at 5.1 s, with no alarm.

**Cause.** Messages waited in the decoder, which lets them go after 10,240 later symbols.

**Fix.** They move to a queue of their own (`reassembler/held.rs`). If that is full, the newest message is a numbered loss; none is early. The trial fix let them go early then. By reading, it could also
give a ready message the bytes of a held one, so here the ready message always moves first.

**Tests,** which failed before: `a_latency_that_outlasts_the_decoder_is_kept`, `what_the_receiver_has_no_room_to_hold_is_lost_and_not_early`.

**The first case.** `suspected.py steady` passes.

**Cost.** Up to 64 MiB for such a stream, and one more copy of each message. A stream that holds more, 13 s at 40 Mbit/s, now loses the excess.

## The attack

By reading only; no fault was found. Held messages stay in order, each is checked against its deadline again as it leaves, and one that finds no room is inside the range of losses. A clean end waits for them. Any other end reports them as lost, up to the newest mark.
With no work budget left they expire by the marks. Only a stream with a steady latency holds any, and its peer can make it use the whole 64 MiB. There is no limit for an endpoint's streams together. **Not tried:** a run with a hostile sender, or with many such streams.
