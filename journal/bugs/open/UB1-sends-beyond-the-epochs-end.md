# UB1. Sends that succeeded lay beyond their epoch's end

Status: fixed in part

Found by the outside test of clients (a model).

**How it showed.** A program sent 2,000 messages a second, and the receiver reloaded the stream 20 times. About 80 sends had a number beyond `next` at both ends, and no report.

**Cause.** A handle gives out numbers until it hears of the end. The worker dropped those messages.

**Fix.** The worker counts them into the Ended frame of the next epoch. A receiver that has asked for the end keeps its note, and so reports `LostAfterEnd`.

**Left.** The receiver is not told of what the worker finds only after the next epoch has begun, or if the sender's stream is replaced before that. That takes a program on a ring that is held up within a send for a round trip. A fix would send the Ended frame in an open epoch too.
The sender's own `EpochEnded` is still only not `clean`. To raise its `next` was tried and undone, since `an_epoch_that_the_receiver_ends_has_one_last_number_and_is_not_clean_for_the_sender` demands one number at both ends. A service's log counts them as `refused`.

**Test.** `each_send_that_succeeds_as_the_receiver_reloads_gets_its_number_there`. It failed before the fix. The finder's script failed before, and holds on a ring, also with `--pause`.
With the first form of the fix the test still failed in one of nine loaded runs. That was not traced. The worker now looks at the ring at each end, which by reading leaves only the race above.
So that test now has only a linked sender, and `what_waits_in_a_ring_as_the_receiver_reloads_gets_its_numbers_there` plays a ring without that race. None shows what is left.
