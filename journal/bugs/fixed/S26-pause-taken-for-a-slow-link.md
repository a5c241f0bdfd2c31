# S26. A stream's pause was taken for a slow link

Status: fixed

**How it showed.** The field case of a router that marks everything with CE ended with a target rate of 0.05 Mbit/s, on a link that carried 19. The link stands still for 6 ms ten times a second.
The first guess was ECN, and was wrong: 3 of 7 runs with no marks failed too, and 2 of 4 with them. The target always fell 0.1 s after the traffic had ended.

**Cause.** A queue of 3 ms or more lowers the repair limit to what was delivered. If the stream paused just then, that was only its control packets. The target rate follows the limit, and rises by a quarter in a second.

**Fix.** An interval that is *application-limited*, as in BBR, does not lower the limit: it has under a ninth of the last half second's best rate and under 0.6 Mbit/s, no loss, and a queue shorter than a tick.
Then 10 of 10 runs passed, at 14.7 Mbit/s or more. The test is `a_stream_that_pauses_in_a_short_queue_is_not_taken_for_a_slow_link`.

**Not done.** The sender knows whether it had anything to send, and could mark each interval, as BBR does. That would also cover a stream that only slows down.
