# C5. After 12 idle days a relay cannot recode a stream

Status: fixed

**How it showed.** If 2³¹ to 2³² symbols passed while a relay's next hop was clean, the relay buffered none of that stream's packets afterwards. It cost only redundancy.

**The cause.** The stream's buffer stayed, and saw nothing meanwhile. It then expanded each truncated number 2³² too low, and took it for a replay.

**The fix.** A buffer that has not been used for ten minutes is replaced.

**The test** is the first case: `a_stream_is_recoded_again_after_two_weeks_with_no_loss`. It fails without the fix, and passes with it.

**The cost.** None.

## The attack

A separate review covered the change, ran nothing new, and found no fault. Ten minutes are far less than 2³¹ symbols at any rate.
