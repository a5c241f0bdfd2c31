# Q20. Desk blames the wrong host

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** All the video from the south was lost for want of a player. The desk showed that under the north.

**Cause.** A port's failures went to the first of its streams.

**Fix.** They go to the stream that the port last showed, and each stream keeps its earlier counts.

**Test.** `each_host_keeps_the_failures_of_its_own_time`.
