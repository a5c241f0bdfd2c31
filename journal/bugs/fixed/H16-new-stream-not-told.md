# H16. A stream that a reload starts is not told the controller

Status: fixed

**How it showed.** The stream had messages, and no frame of kind 9.

**The cause.** Only changes were reported.

**The fix.** A new stream is told the present controller first. The library turns unread messages into losses only when the controller has really changed, or a new stream would cost the others theirs.

**The test** is `a_stream_that_starts_later_is_told_the_controller_and_the_others_lose_nothing`. It fails without either rule.

**The first case** (`cases.py H16`) passes.

**The cost.** None.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault.
