# S2. A sender that wakes and its standby both fail to deliver

Status: open

**How it shows.** With the fibre cut, a pause of 0.25 to 0.3 s beside a standby of the same generation stops the stream for 633 to 665 ms. One seed stalls for 831 ms. The limit is 500.

**Cause.** The standby's hop reports say *hears peer* only from the confirmation, a round trip after its Response (`connection/transmit.rs`). The woken sender still says it, so it outranks the standby (`hop/attachment.rs`) with a dead session. A second takeover follows.

**Lead.** Let a Response count as hearing the peer, and have an initiator that has met a rival report that at once. In a trial none of 240 pauses failed, against 26. Do not send that report at every session's start: that took `congestion/busy-host` over its limit.

**Tests,** expected to fail: `open/S2-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
