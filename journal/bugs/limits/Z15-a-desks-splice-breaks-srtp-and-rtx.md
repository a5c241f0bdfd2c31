# Z15. A desk's splice breaks SRTP and RTX

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** A desk rewrites each packet's SSRC, number and timestamp, so that its player follows a change of crane. SRTP authenticates those, and RTX repeats a number inside its payload.

**Fix.** `splice = false` keeps RTCP and the requests for keyframes, and changes no byte.

**Proof that no default serves both.** Only the SDP says that a payload is encrypted or is a repeat, and a desk never sees that. The same bytes can be plain RTP, whose player would keep the old crane's picture without the splice.
So the splice stays the default. [The manual](../../../docs/limits.md#what-no-transport-can-do) says so.

**Test.** `with_no_splice_a_player_gets_the_cameras_bytes`. No real SRTP or RTX player was tried.
