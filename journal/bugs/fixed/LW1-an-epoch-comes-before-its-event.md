# LW1. The wait for an epoch ends before its event can be read

Status: fixed

Found by one failure of `misuse_lateness_and_closing_are_all_reported` in a full run.

**How it showed.** `wait_for_epoch` returned, but the stream's descriptor was not readable yet. The event came a moment later, so nothing was lost.

**Cause.** The worker wakes the sender and then lists the event, both under the stream's lock. The sender did not take that lock. Our first guess was that the test asked for too much.

**Fix.** The wait takes that lock before it returns. A send still does not, so one that succeeds with no wait can come just before the event.

**Test.** That test is unchanged. With a sleep of 20 ms between the two steps, it failed before the fix and passed after it.
