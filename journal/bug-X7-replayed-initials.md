# X7. Replayed Initials make a relay refuse its honest connections

Status: fixed

**How it showed.** One recorded Initial of each of 16 connections is sent again, 600,000 times a second in all. The relay declared itself overloaded, and 5,356 of 6,400 messages were lost.
The same datagrams with a wrong MAC lost nothing.

**Cause.** A valid Initial was charged to its connection. So replays deferred the connection's records, and with eight connections deferred the thread took all that it queued for honest load.
Each replayed connection also had a queue of 4 MB for them.

**Fix.** An Initial is never its connection's cost, and never honest load (`relay/initials.rs`). In each turn a connection's first four are handled at once. All others share one queue of 256 KB,
which gets one slice in each turn in which the thread is not late.

**Tests.** `replays::` in `hawser-lab/tests/relay_overload` and `relay_shares`. All four fail without the fix.

**The first case** (`x7_replayed_initials.py`) now loses 0 of 6,400, and nothing is refused.

**Cost.** During such a flood, a true Initial of a replayed connection can be dropped from the queue. Its client sends another at each tick.

**What was not enough.** With a slice for the queue in every turn, the answers filled a thread that the flood itself kept 88% busy, and 4 of 16 streams lost messages.

**Not looked at.** Replays at an end that listens.

Source files are under `crates/hawser-proto/src/`.
