# T30. Messages get no number if an end leaves while its peer cannot be reached

Status: fixed, as far as it can be

**How it showed.** A black-box test found it, on real processes. A sender was killed in a blackout, and 282 sends were neither delivered nor numbered, some of them because no process took them.
In four harsh runs the sender also logged `"clean":true` for an epoch that the receiver ended short, and not cleanly:

| what happened | sender's `next` | receiver's |
| --- | --- | --- |
| a reload replaced the sender's peer, while the only relay was stopped | 260 | 250 |
| the sender got SIGTERM, while the receiver was stopped for about 3 s | 78 and 20 | 77 and 19 |
| the receiver got SIGTERM, while the sender was stopped for 0.9 s | 425 | 265 |
| a reload closed the receive stream, while the sender was stopped for about 3 s | 20 | 4 |

**Neither end said anything false.** A sender's `clean` says that it closed the epoch and sent no more, and [not what became of its messages](../../../docs/log.md). Each receiver said `"clean":false`, and delivered
nothing from its `next` on. But the brief promises a number for each message, and those had none.

**The cause.** Only the sender knows the last number, and only its session can tell it. [R3](../fixed/R3-closing-receiver-drops-messages.md) made both ends wait for that, but a stop must end within a second.

**What no fix can mend.** If the receiver has gone, nobody is left to tell. If the sender's host dies in a blackout, the receiver sees the same whether it had sent one message more or not, and the count dies with it.

**The fix.** A sender's end of an epoch has `confirmed`, from the receiver's last tally, and its log warns if that is short of `next`. So each message is delivered, lost by number, or in that range.
A tally comes only every 250 ms, which would leave a tail at each clean close. A Stop cannot stand for one, since a receiver that has given up sends it too. So the Stop frame now carries the epoch's last tally.
When the *receiver* closes, or control changes hands, the sender's epoch ends at once, and its last 250 ms are unconfirmed although they may have arrived.

**Not built.** To save the last numbers and tell them in the next session would cover only the first two rows, and needs a disk.

**Tests.** The expected failure demanded a number at the receiver, which no fix can give if the sender's host dies. `a_message_that_gets_no_number_is_among_those_that_its_sender_reports_as_unconfirmed` replaces it, for either end.
`a_stop_confirms_only_what_the_receiver_has_numbered` has the last row, and `a_sender_that_stops_in_a_blackout_logs_what_was_never_confirmed` real processes.

## The numbers, told later

It needs no disk after all. Each end keeps its next number in [a note](../../decisions/notes.md), and the sender tells its own with the next epoch. The receiver reports the difference as `lost_after_end`, or `LostAfterEnd`.
Tests: `program/last_numbers.rs`, with a killed receiver, and a sender that goes on, is stopped or is killed.

**What stays.** Nobody can tell after a boot of the sender's host, or if the two never meet again. [XC1](XC1-no-numbers-after-a-hand-over-and-back.md) covers another console in between, and [XC6](XC6-an-unseen-epoch-gets-no-numbers.md) a receiver's boot.
Frames have no such report, since the released manual lets none follow an epoch's end. In those cases all from the receiver's `next` on is lost, as before.
