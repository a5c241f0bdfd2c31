# T30. Messages get no number if an end leaves while its peer cannot be reached

Status: open

**How it showed.** A black-box test found it, on real processes. A sender was killed in a blackout, and 282 sends were neither delivered nor numbered, some of them because no process took them.
In four harsh runs the sender also logged `"clean":true` for an epoch that the receiver ended short, and not cleanly:

| what happened | sender's `next` | receiver's |
| --- | --- | --- |
| a reload replaced the sender's peer, while the only relay was stopped | 260 | 250 |
| the sender got SIGTERM, while the receiver was stopped for about 3 s | 78 and 20 | 77 and 19 |
| the receiver got SIGTERM, while the sender was stopped for 0.9 s | 425 | 265 |
| a reload closed the receive stream, while the sender was stopped for about 3 s | 20 | 4 |

**Neither end said anything false.** A sender's `clean` says that it closed the epoch and sent no more, and [not what became of its messages](../../../docs/configuration.md#json-lines). Each receiver said `"clean":false`, and delivered
nothing from its `next` on. But the brief promises a number for each message, and those had none.

**The cause.** Only the sender knows the last number, and only its session can tell it. [R3](../fixed/R3-closing-receiver-drops-messages.md) made both ends wait for that, but a stop must end within a second.

**What no fix can mend.** If the receiver has gone, nobody is left to tell. If the sender's host dies in a blackout, the receiver sees the same whether it had sent one message more or not, and the count dies with it.

**What could be mended, and has not been tried.** A sender that stops or reloads could save its last numbers, and tell them in its next session. The receiver would have to keep the old epoch until then.
That changes the handshake and the state directory. It would cover the first two rows.

**Test,** expected to fail: `messages_get_numbers_although_their_sender_stops_in_a_blackout`.
