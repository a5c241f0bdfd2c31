# C3. One empty message leaves the target rate at zero

Status: fixed

**How it showed.** After 2 s of silence, one empty message took a stream's target from 28 Mbit/s to 0, for the rest of the epoch. A message of one byte took it to 1% for about 20 s.

**The cause.** The target was multiplied by the share of a packet that is message before the limit on its growth, and it grows only by multiplication.

**The fix.** An empty message counts as one byte. What that share is below 75% is applied after the memory and the limit on growth. So the target is low while the messages are short, which is true.
It is back at 80% with the first long ones, and grows as usual from there.

**The test** is `an_empty_or_tiny_message_does_not_hold_the_target_down`. It fails without the fix.

**The first case,** `gateway.py target`, passes.

**What failed.** To apply the whole share afterwards changed the target of ordinary video too, and `crane/video-fits-tight-radios.toml` got 0.63 of its rate where it needs 0.65.

**The cost.** None.

## The attack

A separate review looked for an overshoot, in virtual time, on paths of 45 and of 5 Mbit/s. After 20 s of messages of 1 or 50 bytes, an application changed to long ones and followed the target every 100 ms.
The target, read every 0.8 s, never passed that of a stream with long messages throughout, and no message missed.
