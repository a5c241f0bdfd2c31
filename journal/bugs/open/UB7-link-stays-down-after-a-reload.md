# UB7. After a reload in an outage, no `LinkUp` comes

Status: fixed in part

Found by the outside test of clients (a model).

**How it showed.** The link was cut, the crane reloaded its streams, and the link returned. Neither the programs nor the log got `LinkUp`, and a ring greeted each later program with `LinkDown`.

**Cause.** Only the stream remembered its report, and its ring, socket and log outlast it.

**Fix.** The peer remembers it by the stream's name, and the successor gives `LinkUp` after its first `NewEpoch`.

**Left,** by reading. The same gap remains if the service restarts in the outage, or a reload starts the whole connection anew. And a program misses the `LinkUp` if it gets its new ring only after that. A `NewEpoch` shows the link's return in each case.

**Test.** `a_stream_that_is_reloaded_in_an_outage_says_when_that_is_over`. None shows what is left.
