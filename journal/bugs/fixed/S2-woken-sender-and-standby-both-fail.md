# S2. A sender that wakes and its standby both fail to deliver

Status: fixed

**How it showed.** With the fibre cut, a pause of 0.25 to 0.3 s beside a standby of the same generation stopped the stream for 633 to 665 ms. One seed stalled for 831 ms. The limit is 500.

**Cause.** The standby's hop reports said *hears peer* only from the confirmation, a round trip after its Response (`connection/transmit.rs`). The woken sender still said it, so it outranked the standby (`hop/attachment.rs`) with a dead session. A second takeover followed.

**Fix.** A Response counts as hearing the peer, and an initiator that has met a rival reports that at its next tick.

**Tests.** `found/S2-*` in `crates/hawser-sim/tests/`. They are the first cases, and both pass. Of 50 pauses from 150 to 395 ms in the written scenario, 9 failed before and none does now.
With this and the other fixes to relays (X7, X4, O7, D9, S1, O14), 1,000 fresh runs of the swarm pass, and 40 days at the port miss 0.0001% at a wire ratio of 3.02, both as before.

**Cost.** One more hop report to each relay after a takeover. In an earlier trial, sending it at every session's start took `congestion/busy-host` over its limit.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review covered the fix, and found no fault. No new case was played. The two scenarios were moved with no change.
