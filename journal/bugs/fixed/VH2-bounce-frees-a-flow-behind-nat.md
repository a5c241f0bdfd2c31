# VH2. One ICMP error frees a flow behind NAT

Status: fixed

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it showed.** A console's NAT forgot an idle flow, so an answer drew an ICMP error. After a release and a take, a write of 2.2 s before reached the PLC. The fix of VF3 caused it.

**Cause.** The error alone made the flow a closed socket's, before the next datagram's hop limit was seen.

**Fix.** A datagram with no known sender takes that back before it is judged. It cost nothing.

**Test.** `an_answer_that_has_bounced_frees_no_flow_whose_sender_is_unknown`, which failed before.

**A limit, also of c538f867.** A NAT that gives the old socket a new port makes its write look like a new flow's. No packet shows otherwise. The manual says so.
