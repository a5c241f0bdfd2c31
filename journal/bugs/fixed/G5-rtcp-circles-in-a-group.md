# G5. Rtcp circles in a group

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** One RTCP report went round for ever in a group that is carried both ways.

**Cause.** RTCP left through the socket of the stream that takes the player's reports, and not through an outlet. So its echo was not known.

**Fix.** RTCP for a group leaves through the stream's outlet, as its RTP does. RTCP for one player keeps its socket, since the player answers there. It is now a numbered loss if the player's socket is full, or its host is known not to answer ARP.

**Cost.** A player in a group that answers at the source of the reports is no longer heard. It needs `rtcp_gateway`.

**Test.** `rtcp_goes_to_a_group_from_the_socket_of_its_rtp_so_that_its_echo_is_known`, for four kinds of group.
