# CB5. A false `peer_taken` resets a tunnel's TCP connections

Status: fixed

Found by the outside test of clients and connectors (a model).

**How it showed.** A console restarted, and its path failed for 4 s just afterwards. With no rival and no change of control, the next write was reset.

**Cause.** The fix of G1 ends the tunnel's flows at a rival, and M3 reported one falsely.

**Fix, cost and test.** Those of M3. The finder's script held once.
