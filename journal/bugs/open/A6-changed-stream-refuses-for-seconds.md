# A6. Changed stream refuses for seconds

Status: fixed, but at a switchboard

**Found by** the outside test of the core (a model).

**The case that fails.** A reload changes the priority of a send stream whose receiver has a steady latency of 5 s. The path is clean. The stream must take messages again after about a round trip; 500 ms is allowed. The control has ordered delivery.

**Cause.** The new Open waits for the old epoch's Stop (`number_new_streams`). The receiver sends that only when its last message is delivered or given up, and checked.

**Fixed in part.** The receiver [takes in the next epoch](../../decisions/next-epoch-waits-at-the-receiver.md) while it finishes the last. The finder's script failed before, and holds now.

**Cost.** One more frame, Finishing, and a second decoder for that time. The sender's log can have the new epoch before the old one's end.

**Libraries and rings.** Their sends now work at once too. Only the new epoch's events wait for the old one's end, so a program still hears of its epochs in turn, with a true `confirmed`.
A program on a ring keeps the old ring for that end, and takes the new one beside it. A new word in the memory tells it when; an older library ignores that, and waits as before.
To end the old epoch early for the program was not built: it would call seconds of messages unconfirmed that the log and the counters confirm.

**What is left.**

- A switchboard or a desk still waits, since its queue has one epoch at a time. That was not tried.
- So does a program that stops sending until it reads `NewEpoch`.
- So does a peer of c538f867, a second change within the same wait, and a new deadline that is shorter than what the old epoch has left.
- By reading: the waiting epoch holds only one decoder's 16,384 symbols. More than that within the wait are numbered losses.

**Test.** `a_stream_that_is_replaced_does_not_wait_for_the_steady_latency` and `an_epoch_that_ends_before_its_turn_has_numbered_losses`. With no overlap the same case fails:
`a_sender_that_is_told_of_its_epochs_in_turn_does_not_wait_either` is expected to. `program/rings/replaced.rs` reloads a real gateway, a linked program and an attached one. The last two failed before their fix. A tunnel and two-way UDP were not played with a steady latency. [The README](../../../README.md#known-issues) lists it.
