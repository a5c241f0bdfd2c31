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
