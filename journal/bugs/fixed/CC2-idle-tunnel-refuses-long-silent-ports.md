# CC2. After an idle time, a change of control shut ports that had long been silent

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** A poller was silent for 155 s. After a release and a take, 20 of 20 polls were refused. The fix of VC3 had caused it.

**Cause.** The change threw away all the time since the console's last packet.

**Fix.** That of [CC1](CC1-long-pause-lets-an-old-write-through.md).

**Test.** `silence_counts_also_in_a_tunnel_that_is_idle`.
