# S27. A second process with the same key and generation can displace a live, idle one

Status: fixed

**How it showed.** The swarm found it at c538f867, in seed 4200041947, as `needless_handover`. A second receiver calls for 13 s, and the streams are silent for the last ten.
The sender then ends the epoch, and takes the rival. Every message was accounted for. The shrunk file fails on 7 of 12 other seeds, and as often at a4f87b33.

**Cause.** A peer's signs of life are dated by its quickest path. While that lost a burst, its packets still came over paths that are 130 ms slower, so it counted as dead.

**Fix.** At either end, a process of the same generation replaces no peer whose newest control packet came in the last 60 ms, if a path's round trip explains that packet's age.

**What failed.** We had blamed the 200 ms that an idle peer gets to answer, and gave more time against a rival that had been refused before. That changed nothing: the rival's very first reply won.

**Cost.** On paths with a round trip over 100 ms, a restart is noticed only when the old process's last packets have arrived.

**Test.** `found/twin-displaces-an-idle-end.toml`. It failed on 9 of 12 seeds before the fix. The responder's half has no test of its own.
