# A6. Changed stream refuses for seconds

Status: fixed for gateways and tunnels, and otherwise open

**Found by** the outside test of the core (a model).

**The case that fails.** A reload changes the priority of a send stream whose receiver has a steady latency of 5 s. The path is clean. The stream must take messages again after about a round trip; 500 ms is allowed. The control has ordered delivery.

**Cause.** The new Open waits for the old epoch's Stop (`number_new_streams`). The receiver sends that only when its last message is delivered or given up, and checked.

**Fixed in part.** The receiver [takes in the next epoch](../../decisions/next-epoch-waits-at-the-receiver.md) while it finishes the last. The finder's script failed before, and holds now.

**Cost.** One more frame, Finishing, and a second decoder for that time. The sender's log can have the new epoch before the old one's end.

**What is left.**

- A sender that uses the library, a ring or a switchboard still waits. It would get the old epoch's end after the new one's start.
- So does a peer of c538f867, a second change within the same wait, and a new deadline that is shorter than what the old epoch has left.
- By reading: the waiting epoch holds only one decoder's 16,384 symbols. More than that within the wait are numbered losses.

**Test.** `a_stream_that_is_replaced_does_not_wait_for_the_steady_latency` and `an_epoch_that_ends_before_its_turn_has_numbered_losses`. With no overlap the same case fails:
`a_sender_that_is_told_of_its_epochs_in_turn_does_not_wait_either` is expected to. A tunnel and two-way UDP were not played with a steady latency. [The README](../../../README.md#known-issues) lists it.
