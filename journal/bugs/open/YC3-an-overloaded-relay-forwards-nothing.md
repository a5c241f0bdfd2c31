# YC3. An overloaded relay with few busy connections forwards nothing

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** Six cranes offer a relay over twice what it can carry. It refuses nobody, and all video and commands are lost until the load falls.

**Cause,** from reading. With under eight deferred connections, `Relay::offer` takes their records for junk, so the line stands still. Each record is stale when its slice comes.

**Fix to try.** Go by most of the busy connections, as an endpoint does, and not by eight. Let urgent records pass a deferred queue. No fix has been built.

[Its script](../../../tests/open-bugs/streams/yc3-an-overloaded-relay-forwards-nothing.py) is expected to fail.
