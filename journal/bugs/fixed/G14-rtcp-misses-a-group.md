# G14. Rtcp misses a group

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** Players at an IPv6 group and at a broadcast address got the RTP and no RTCP. That for the group left by another link.

**Cause.** As G5: only the outlet names the interface, and allows broadcasts.

**Fix.** That of G5. An outlet now also finds out at its start whether its address is one for broadcasts.

**Cost.** That of G5.

**Test.** `rtcp_goes_to_a_group_from_the_socket_of_its_rtp_so_that_its_echo_is_known`, for four kinds of group.
