# XS6. A short blackout stops a stream with a long deadline for seconds

Status: fixed

Found by the outside test at the system's limits (a model), on real processes.

**How it showed.** With a deadline of 10 s, nothing came for 5 s after a blackout of 1 s, and the messages of that second were lost.

**Cause.** The sender knew only that the receiver waited, and guessed the size of the gap from the path's loss rate. An outage is left out of that rate, so on a clean path the gap got next to no repairs.

**Fix.** The receiver names what it lacks, in a Missing frame, once a symbol has been missing for 100 ms. The sender sends those again as sources (`send/resends.rs`), at half of the rate that the streams leave.
The script now loses nothing, and has caught up 0.81 s after the blackout. In the simulator the first delivery comes 0.2 s after it. A deadline under 400 ms has no such frame, and runs as before.

**Cost.** Each missing symbol goes once more, and at most four times whatever a receiver says. While it asks, each control packet has 6 to about 130 bytes more. The blackout's scenario took 1.94 to 2.02 bytes for each byte in 8 s, against 1.82.
The 64 recorded files with such a deadline missed 8% less and took 0.4% more bytes, on eight seeds.

**What failed.** To send again also where new symbols queue. That mended the transfers of K5's two files, but an upload that was too fast for its path missed 11% more. So a stream that does not fit sends nothing again.
Under `"copies"` it took two files' misses from 83 to 0 and from 16 to 2, for 3 and 7% more bytes. That policy is the baseline with no repair, so it stays as it was.

**Not changed.** The sender keeps 8,192 symbols, so a longer gap loses its oldest. The messages of the last round trip before a blackout are still named as late.
`open/Z42-late-after-an-early-pause-*` is worse on its own seed, with a stall of 1.7 s, and has none on 31 others. Its record has one in 4 of 168 runs.

**Tests.** `adversity/blackouts.rs`, whose four scenarios failed before. `a_receiver_that_always_asks_gets_a_bounded_number_at_the_spare_rate`.
