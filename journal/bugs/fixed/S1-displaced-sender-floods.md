# S1. A displaced sender floods its successor's hop for 60 s

Status: fixed

**How it showed.** A pool has three relays, and the old sender runs on. One relay crashes, and the receiver restarts. The new sender then lost 22% for 60 s, on a path that had healed. The losses were reported.

**Cause.** The old sender is *taken* at two relays, so no Busy reaches it. It moves to the third. That keeps the attachment of the receiver's last life for 60 s while it carries data (`hop/attachment.rs`), and `hop/pool.rs` sent the whole stream there.

**Fix.** While a relay of the pool says *taken*, an end sends no source or repair to one that does not hear its peer. The relay cannot decide this: to it, the case looks like a hop that is cut in one direction, which must go on working.

**Tests.** `found/S1-*` in `crates/hawser-sim/tests/`. They are the first cases, and both pass.

**Cost.** A path carries no data if its hop is cut in one direction while a rival holds another relay of its pool. The old sender's control packets still take that hop.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review proved the stale *taken*, which was a new bug. A relay refuses a waiting sender and dies, and that sender later takes over. If the path was then cut in one direction, it carried 0 of 500 messages, however long ago the refusal was.
A refusal now holds data back only for 50 ticks, and a live relay repeats it sooner. `the_refusal_of_a_relay_that_has_died_does_not_stop_a_path` failed first. The two scenarios were moved with no change.

A third review covered that change, and found no fault. It changed no existing test.
