# O10. Other slow returns

Status: fixed in part

**How it shows.** Five cases were known. Two did not show when they were played again: a restarted relay, and a hop that is blocked for seconds. These three did.

## A long round trip: open

**Cause.** An end waits for the server's answer to its InitialWithCookie before it sends anything more. If its last process still holds the attachment, that answer is a refusal, and the Attach costs another round trip. With no relay, the Initiation waits in the same way.

**Built, and left out.** If the cookie took 70 ms or more, Attaches and Initiations go under the new keys before the answer has come. A trunk that has never been open first waits 65 ms for it. The server's rules and the wire format are as before.

The time to resume in ms, without and with that, on one path with no loss. The sender's hop has a round trip of 20 ms.

| round trip | receiver restarts | sender restarts | receiver, no relay | sender, no relay |
| --- | --- | --- | --- | --- |
| 80 | 372, 372 | 382, 382 | 472, 392 | 482, 362 |
| 100 | 462, 442 | 432, 432 | 562, 462 | 592, 432 |
| 110 | 527, 487 | 457, 457 | 607, 487 | 637, 457 |
| 120 | 572, 532 | 482, 482 | 672, 552 | 702, 502 |
| 150 | 567, 567 | 557, 557 | 807, 647 | 697, 597 |

It costs an Attach and an Initiation more in each tick of an opening. With it, `found/thinner-than-its-chatter.toml` reports two losses late on its path of 42 kbit/s, on every seed. So it is not in.
The next thing to try is to send nothing early on a thin path, or to try it again once S9 is fixed.

**Impossible from 140 ms on.** A dead sender's last packet arrives half a round trip after its death. The receiver must then hear nothing for 150 ms, or a standby could replace a live sender.
The Response, the key confirmation, its answer and the first message cross the path once each. That is 150 ms and 2.5 round trips, which is over 500 ms from 140 ms on. Between 110 and 140 ms the rest goes to the cookie and the ticks.
Only a handshake that sends messages before their keys are confirmed is shorter. That was not built, since the confirmation is what makes a replayed Initiation harmless.

An idle end also gives its peer time to answer over the slowest path. With a second, very slow path that makes 526 ms at a round trip of 84 ms.

**Tried.** Not waiting for a path that is too slow to answer before a takeover: that file's path is just quick enough, so nothing changed. A shorter wait would let a standby replace a live end.
Early requests on every hop moved the start of every session, and two marginal scenario files failed. Without the wait of 65 ms, a short hop that had lost Initials sent them too, and two others failed. That form was up to 60 ms quicker.

## A hand-over on the microwave alone: fixed

**Cause.** The crane answered only when an Initiation came. A fade takes the Response and the console's repeats together, and the next repeat needs 30 ms to arrive. So a fade of 50 ms cost up to 80.

**Fix.** `connection/offers.rs`. The crane repeats its Response to a take every 2 ms for up to 200 ms, on that path and within its budget. The bytes are the same, and no offer lasts longer.
With one fade of 50 ms at each of 24 moments, one take is over 300 ms, at 307. Before, four were, at up to 325.

**Cost.** One small packet every 2 ms on each path, for one round trip of a take. A relay that replays takes can cause the same on its own path.

**The second cause.** The crane's streams needed three round trips: the handshake, the key confirmation, and then Open, Accept and the first message. That is 240 ms on the microwave, so a fade of 50 ms and the wait for the
application's next message left no margin. The test of a fade passed or failed by that last wait, at 297 or 301 ms.

**The second fix.** The console that takes sends an Invite for each stream that it receives, beside its key confirmation. The crane then starts those streams at once, and repeats their Opens until they are accepted.
Only a take does this, so no other session starts differently. The same 24 takes need 205 to 268 ms. With the fibre alone cut, 60 takes need 132 to 141 ms.

**Cost.** A new control frame, which an older crane skips. See also [the attack](#the-attack-on-the-invite).

**Fresh seeds.** Of 500 for each of the three swarms of consoles, seed 73211 failed as `MixedEpochs` in two. By its trace that was the checker's fault. A console was paused after its Invite, and the crane began that epoch and later left it.
The console woke four seconds later, began the epoch, and rightly reported its 24 messages as lost. The checker took only an epoch that had begun *before* the crane left it for a displaced one. It now takes this one too, with a list of consoles. The seed is a test.

## A peer that was dead for over 10 s: fixed

**Cause.** After 10 s an idle end called only at its `keep_alive`. A listener that has restarted knows no address, so it can only wait for a call.

**Fix.** `connection/search.rs`. An end with a `connect` path calls a missing peer at least every 100 ms.

**Cost.** With a longer `keep_alive`, a dead peer now costs as much as with the default for such a path. A live one costs what it did.

**Tests.** `a_fade_during_the_handshake_of_a_take_costs_only_its_own_length` is unchanged. `a_command_moves_both_streams_within_300_ms_on_the_microwave_alone` and `an_idle_end_finds_a_peer_that_was_dead_for_long_within_500_ms`
were expected failures, and are plain tests with the same steps and limits. `consoles/invitations.rs` has a stream that is closed, removed or refused, and whose Opens or Accepts are lost. Five rules were removed in turn, and a test failed each time. None plays an Invite that is overtaken, or an Accept with another deadline. Expected to fail: `open/O10-*`.

Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

By a separate review, by reading only, on the repeated Response. No fault was found.

- **Amplification.** One Initiation can now bring 100 Responses. But it must be an authentic take that the arbiter grants, and they go only to the hop that it came from. They spend the budget that Responses had before: an eighth of the path's rate, shared among the consoles.
- **Replays.** The same take does not prolong the repeats while its offer stands. A relay that alternates two takes that would still be granted can keep them going: 500 more a second, beside the 100 that it could cause before. They stay on its own path and within that budget. No test plays this.
- **Nonces.** A repeat is the stored Response. No key is agreed and nothing is encrypted under the session's keys again.
- **Hand-over.** No offer lasts longer, and each change of controller discards the offers, which ends the repeats. An expired offer can be repeated, but cannot be confirmed. The console drops a Response once its attempt is over, and counts its 1.5 s from the one that it accepted.
- **Wake-ups.** Every poll moves or clears a repeat that is due, so none can spin.

The microwave test has the same 24 phases, seeds and limit as before. The renamed file has the same content and the same expected words.

A form of the test of a fade that left the application's wait out, with a limit of 296 ms, was once taken back: its second reading showed that it passes takes of up to 304 ms.

## The attack on the Invite

**Found and fixed: two new ways to lose numbered messages with no report.** An Accept promises that each number is accounted for, and the Invite did not.

| case | was | now |
| --- | --- | --- |
| The console closes or replaces a stream between its Invite and the crane's Open | 18 messages had no report | The stream stays, as any closing one does. It accepts that Open, and asks for the last number. A name has one Invite in a session, so the deadline cannot change under it |
| The crane closes a stream, and a fade takes all its Opens for 210 ms | 10 messages had no report | The closed stream repeats its Open until that is answered, and then its closing Mark |

**Tests.** `a_stream_that_the_console_removes_after_it_has_invited_it_reports_every_number` and `a_stream_that_the_crane_closes_while_all_its_opens_are_lost_reports_every_number` failed before the fix.
`no_close_during_a_take_leaves_a_number_unreported` and `an_invited_stream_takes_its_open_although_another_has_replaced_it` were written after it; the first also passed 1,000 seeds.
`the_crane_is_told_if_the_console_has_removed_...` demanded the unreported end. Its assertions are now in `the_crane_is_told_if_a_stream_that_was_invited_has_closed_during_an_outage`.

**Cost.** After a take, a receive stream that the crane does not send takes as long to close as one with a silent sender: 460 ms with a deadline of 60 ms.

**As with any epoch,** numbers get no report if the session ends first, as at a second take, or if a closing receiver hears nothing for all its wait. The sender's end is then not clean. If no Open has arrived, the console does not see that epoch at all.

**By reading, no fault.** An Invite is under the session's keys and replay window, and counts only after the crane has put that console in control, so no other console's or older epoch's message can come of it.
A repeated one finds the stream open, and an overtaken one is ignored. The Open carries the smaller deadline, and the receiver never goes above it. The dissector cannot see control frames. Not tried: a take with many streams, or on real processes with a reload in it.

**Second reading** of the checker's change: it is as strict as it can be. It needs a list of consoles, competing receivers, and an epoch that its sender has already left. That epoch is then judged just like one that began a moment before the sender left.

**Second reading** of these fixes, by reading. A close cannot hang: it keeps the tick fast, its wait has the same bound as any other, and the end of that wait or of the session withdraws the invitation.
The moved test keeps its assertions, and the diskless swarm's excuse is narrower than before.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Every path's round trip is over 80 ms | A restart or a take needs over 500 ms | Give each connection one quicker path |
