# XT9. After a stall, a test found its message `lost` and not `late`

Status: fixed

Found by repeating the tests with stops.

**How it showed.** `a_fragmented_message_that_is_dropped_in_silence_has_the_frame_of_a_loss` timed out.

**Cause.** The test was wrong. A stalled console makes the crane send a frame of the link. That frame then waited for the neighbour, so the message never reached the kernel, and was rightly lost.

**Fix.** The test accepts that only after a change of the link, demands the frame of that loss too, and goes on until a message has waited in the kernel. With a stop every 150 ms, that happened 30 times in 500 runs, and all passed.
