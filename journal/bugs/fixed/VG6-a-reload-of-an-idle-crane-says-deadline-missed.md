# VG6. A clean reload of an idle crane gave `deadline_missed` at its centre

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** The crane reconnected in 0.1 s, and nothing was sent. A centre that was 20 s old had over 0.1% missed.

**Cause.** A stream was down at once whenever the peer was not heard, also in the handshake after a clean close.

**Fix.** A stream whose epoch has ended has a round trip and 300 ms, whether or not the peer is heard. One that still has its epoch is down at once, as before.

**Cost.** Repeated short reconnects that miss no message raise no `deadline_missed` either. Each is still an incident, and counts in the peer's seconds.

**Test.** `a_peer_that_ends_an_epoch_and_leaves_has_a_moment_to_return`. The finder's script failed before the fix and holds after it. The unit tests were run only with the fix.
