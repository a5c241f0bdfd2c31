# L2. The test of many peers overloads itself

Status: fixed

**Found by** CI, on a busy machine. The outside test of stress (a model) traced it.

**How it showed.** Four copies of `endpoints_hold_many_peers…` on one core all timed out.

**Cause.** `exercise` sent on all 48 streams until the last had delivered 100 messages. A full thread keeps its first streams and pauses the rest, as the manual says, so the last never got there.

**Fix.** A stream that has reached its goal falls silent. Each must still deliver 100, and account for every number. The product is unchanged, so it costs nothing.

**Test.** Four copies on one core pass.

**Second reading.** To let finished lines fall silent was found less strict, since it hid a line that starves beside the others. Now all lines send to the end, and each round waits until the one before is accounted for.
