# R3. A reload of a receive stream drops messages and gives them no number

Status: fixed

**How it showed.** A reload changed `delivery`, and 115 messages were neither delivered, lost nor refused (`receiver_reload.py`). A restart of the sender
did the same to 368 messages that the receiver held for a steady latency (`sender_restart_held.py`).

**The cause.** A receiver that closed ended its epoch at once, and a sender that got its Stop never said its last number. And the end of an epoch reported
nothing beyond `next`, even if marks had named later messages.

**The fix.**

- A receiver that closes sends a new frame, Close, and goes on delivering. The sender ends the epoch, and repeats its closing mark until a Stop answers it.
  The trial patch used Stop for both the question and the last answer, and needed a timer to tell them apart.
- The wait follows the connection (`stream/closing.rs`). It is the deadline plus 400 ms, at most a second, or two round trips if they are longer. A sender that
  has been silent for the first of those is not waited for. A stop keeps its limit of one second.
- At every end of an epoch, what the newest mark covers and was not delivered is a numbered loss. The end is clean if that mark was the closing one.

**A10.** An end that was stopping refused the stream that its peer opened again, which was false. A connection now refuses nothing while it is
leaving, or while a reload replaces its receive streams. **A13.** The trial patch's fixed 400 ms were too short for a round trip of 600 ms.

**The tests.** `adversity/closing.rs` has round trips of up to 1.2 s, lossy paths, a blackout, held messages, and a deaf and a dead sender. `program/succession.rs` has the reload on real processes,
near and far, and `an_end_that_stops_ends_its_peers_streams_and_refuses_none` for A10. That one, and those of the wait's limits, guard against faults that the wait would bring in;
the others failed before the fix. A10's test, and those of a stop's limit and of a path that is far too slow, fail without their rules. `connections.rs` has the library's side.

**The first cases again.** `receiver_reload.py`: both ends at 2,003 and clean, with 3,879 delivered, 121 refused and none missing. `sender_restart_held.py` and `reloads.py far`: none
missing. `reloads.py stop`: the sender is told `epoch_ended`.

1,000 fresh scenarios of the swarm pass, with the same count of messages in time as before.

**The cost.**

- The wire has one more frame, type 13. A sender that does not know it skips it, and the epoch then ends as before, after the wait.
- The sender refuses messages for about two round trips and the steady latency, 60 ms in the first case. It sends no more repairs for the old epoch, so its last messages may be numbered losses.
- Closing a receive stream, and so a reload or a stop, takes a round trip. A peer that never answers can make it, and its own deliveries, last 1.24 s at a deadline of 60 ms, and 4.2 s at most.
- If the sender does not answer within the wait, as in a longer blackout, the end is not clean, and says so.
- A sender in the library is told `clean: false`, since `send` may have given out numbers beyond the last.

## The attack

**Found and fixed: the wait let a removed console go on commanding.** A sender that did not hear the Close, or ignored it, had its new messages delivered for the whole wait: 459 ms at a deadline of 60 ms in the test.
Before this fix a closed stream delivered nothing. Now a closing stream delivers for one deadline, which is all that a message from before the close can need, and reports the rest as lost.
Test: `a_sender_that_ignores_the_close_has_nothing_delivered_after_one_deadline`. The cost: where a round trip is longer than the deadline, the epoch's last messages are numbered losses.

Close and Pause now have a vector, `closing-frames`. The dissector cannot read frames, since they are encrypted.

**Read, with nothing found:** an idle sender with a long keep-alive, a Close before the Accept, both ends closing at once, a receiver that sends Close again and again, and systemd's watchdog during a long reload.
The library's `close_receiver` still has no test of its own.

**Second reading.** The fuzzer's hostile peer still gives its three old answers, and the same by default. It is as strict, but an input of the corpus may now choose another answer.

**A third review** read the rule of one deadline, and found no fault: a message that it turns into a loss is reported once, also in an unordered stream. `the_responders_frames` only gained a vector.
