# FD2. A centre's reload or restart freezes GStreamer's `rtpbin` for 25 s

Status: fixed

Found by the outside test of the field (a model).

**Cause.** The gateway sent from a new port, so the player took the camera's SSRC for a collision (RFC 3550, 8.2). Only a desk that splices kept its port.

**Fix.** Every receive gateway derives its port from its address and `frame_id` (`udp/source_port.rs`). A plain hash would give about 280 collisions among 4,000 gateways, so the destination's port is added to a hash of the rest.
A gateway whose first choice is taken notes the port that it got.

**What stays.** The port changes if another socket takes it while the service is down. A stale NAT entry for the gateway's flow now outlasts a restart of the service.

**Test.** `a_gateway_sends_from_the_same_port_after_a_reload_a_crash_and_a_boot`. It saw four ports before the fix.

**Another case,** found by a second reader (a model). `frame_id` is the peer's `id` by default, so a crane that got another id froze the player again. A bare gateway's port now ignores it. The test has that case, which failed before.
