# Y1. If a name has one dead address, a blackout of 2 s ends the path for good

Status: fixed

**Found by** the outside test of networks in the field (a model).

**How it showed.** The centre's name had an IPv4 and an IPv6 address, and the link carried only IPv4. After a blackout of 2 s, nothing came in 40 s.

**The cause.** After 1.5 s of silence the name moved to the dead address. The centre's packets then came from the good one, and each counted as an answer of the address in use.

**The fix.** The address in use is kept. While it is silent, one other address at a time gets a copy of each datagram. The name settles on that only if an authentic answer comes in a batch that has nothing from the address in use.

**The cost.** A silent name with several addresses sends each datagram twice.

**The test** is `a_path_returns_after_each_blackout_although_its_name_has_a_dead_address`, in `program/modems.rs`. Another in `sockets/names.rs` has a virtual clock.
