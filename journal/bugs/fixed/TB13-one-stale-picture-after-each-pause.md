# TB13. One stale picture after each pause

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** With a sink that synchronises and a deadline of 300 ms, one buffer was shown 2.35 s old after each pause of 2 s, with no `hawser-late`.

**Cause.** That buffer had left the source in time, and waited in the sink.

**Fix.** When the pipeline plays again, the source names each buffer whose time to be shown had not come at the pause. Only the bus is told: the sender's count ends where a buffer leaves the source.

**Test.** `a_buffer_that_waits_in_the_sink_through_a_pause_is_named`.
