# LD7. Closed streams of events keep their places

Status: fixed

Found by playing [a lead](../../runs/leads-of-control.md) of an outside test (a model).

**How it showed.** After 32 streams had been opened and closed in quick succession, the next got 503.

**Cause.** The server allows half-closed requests, so only a failed write shows that a client has gone. Over TCP that takes two writes, and a quiet stream has one every 5 s.

**Fix.** A request that finds no place has all streams write a comment, up to five times in half a second, and takes the first place that comes free. To end a stream when its client stops sending was rejected, since it would cut off clients that half-close.

**Cost.** A 503 can take half a second. Only one request waits, so that they cannot keep commands out: another in that time gets 503 at once. A client that vanishes with no reset keeps its place until TCP gives up.

**Test.** `a_stream_of_events_gets_the_place_of_one_whose_client_has_gone`.
