# UB1. Sends that succeeded lay beyond their epoch's end

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A program sent 2,000 messages a second, and the receiver reloaded the stream 20 times. About 80 sends had a number beyond `next` at both ends, and no report.

**Cause.** A handle gives out numbers until it hears of the end. The worker dropped those messages.

**What failed.** The first fix counted those messages as the worker found them, into the Ended frame of the next epoch. Its racing test failed on a ring in one of nine loaded runs.
That was not traced, and **the test was narrowed** to a linked sender, which the rules for fault tests forbid. The case of a ring is back.

**The trace.** Load alone did not repeat it in 200 runs. A debugger that held the program for 0.3 s at `State::push` made the test fail in its first run.
The program has then looked for news, and writes its message after the next epoch has begun, when no Ended frame can go. Nothing proves that the one loaded run failed in the same way.

**Fix.** A program on a ring takes each number from one shared word, which the service swaps out at the end. So either the send fails, or the service knows its number at once. A linked handle does the same under its lock.
That number goes into the stream's note, and so into the next epoch's Ended frame. The receiver reports `LostAfterEnd`. The program's own `EpochEnded` has it as `next`, so `confirmed..next` misses no send.

**Cost.** One atomic exchange for each send on a ring, which was not measured. A program with an older library does not keep the word, and so keeps the bug. A service's log still has those sends as `refused`, beyond its `next`.

**Tests.** `each_send_that_succeeds_as_the_receiver_reloads_gets_its_number_there`, its twin `each_send_on_a_ring_…`, and `a_senders_end_covers_each_send_that_succeeded_as_the_receiver_reloads`, which failed before.
`an_epoch_that_the_receiver_ends_has_one_last_number_and_is_not_clean_for_the_sender` let both ends agree on fewer numbers than were sent. It now demands all 100 at the sender, and at the receiver with its `LostAfterEnd`.

The linked test had a fault of its own, and failed in 2 of 120 loaded runs. It took the crane's first `epoch_ended` for its own, which in 44 of 150 traces was that of the service before it. It now matches the epoch, and both tests passed 400 of 400 runs at a load of 340.
The finder's script was not played with this fix in its Python library.
