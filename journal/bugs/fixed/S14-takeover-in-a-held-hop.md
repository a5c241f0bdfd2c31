# S14. A receiver that takes over while its only hop is held can resume late

Status: fixed

**How it shows.** Seed 995005841 of the swarm, the one failure of 6,000 at f9645b3a. The only path has three relays, and its far hop is held for seconds. Meanwhile a standby receiver starts, and takes over.
Nothing is delivered for 982 ms, where 500 are allowed. No safety promise is broken.

**Cause.** During the hold the sender backs off from its first two relays. So, just after the takeover, it migrates to the third. The new receiver has left that one, and the old receiver gets its place there just before it would have been back.
The sender blames the relay and returns, as it should. But its link is down by then, so it also sends Initiations through every relay. The old receiver answers through the third, 20 ms before the true one is heard again.
The sender ends a healthy session, and confirms the new one through a relay that leads to the other process.

At 2b92335 the seed has no takeover at all, so it never meets this. Which fix made the takeover happen was not bisected.

**Fix.** `hop/pool.rs`. If reports stop just after a migration from a relay that worked, the new relay carries no Initiation for 250 ms, while another relay has the responder.

**Test.** `found/S14-*`, which is the first case. The log shows the same migration and return, and the session now survives them.

**Cost.** A responder that really is new, and is only at that relay, is called up to 250 ms later. The failed migration itself still interrupts delivery, for about 220 ms here.

Source files are under `crates/hawser-proto/src/`. `found/` is in `crates/hawser-sim/tests/`.

## The attack

By a separate review, by reading only. No fault was found.

- The doubt only holds back Initiations, so it changes no rule about who may have a session. A responder never doubts a relay.
- The return to the old relay cannot put that one in doubt too, since it leaves a relay that brought no report.
- A real restart is called at once through every other relay and path. If no other relay has the responder, the doubted one is used.
- A relay that falsely says that it has the responder can delay the call on its own path by 250 ms. That needs a restart within 250 ms of a migration. P23 may then be missed, if this is the only path. It was not played.
- The standby can still answer first through another path, or through a third relay.

No test fails without the exception for a pool in which no other relay has the responder. The one test is a single seed.
