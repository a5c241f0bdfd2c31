# T25. Older messages cost the fresh ones of their stream

Status: fixed in part

**Who found it.** A black-box test, on real processes.

**How it showed.** The fibre was cut, and every second message was sent with an age of 20 ms. 0.9% of the fresh ones were lost, on an ordered and on an unordered stream.

**Cause.** The receiver gave a missing symbol up at the deadline of the next one that it had. If that one is older, the wait ends before the slow path's copy comes.

**Fix** (`reassembler/mod.rs`). An unordered stream has already delivered the older message. So it waits until the deadline of the newest message before the gap, if that is later, and for at most 50 ms more.

**Test.** `an_older_message_does_not_end_the_wait_for_a_fresh_one_on_an_unordered_stream`, which failed before the fix.

**Cost.** Such a stream reports a loss up to 50 ms later. Nothing changes while send times never go back. A fresh message that follows a run of older ones still gets only their wait.

**What is left: ordered streams.** The fresh message arrives after the deadline of the older one behind it. In order, only one of the two can be delivered, whatever the receiver does.
To wait would give up messages that are there and in time, all those of 20 ms for each gap, for one that may never come or may be old itself. That moves the loss and multiplies it, so it was not built.
`an_older_message_does_not_end_the_wait_for_a_fresh_one_on_an_ordered_stream` is the expected failure.

## The attack on real processes

By a black-box test, at 68912aa6. Of 12,082 fresh messages, 2 were lost, and no loss was reported late.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| `send_at` makes a message older than the one before it, on an ordered stream | The wait for that one ends early. With every second message 20 ms old, 0.9% of the others are lost | Give each source its own stream, or use `delivery = "unordered"` |
