# WA5. At a first start, one entry's clients take all others' ports

Status: fixed

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** At a plain first start, one entry has 25 new clients a second and another two. Only 12 of the second's 20 requests arrive. With `ip_local_port_range = 1024 65535`, none does. Both are regressions of [O2](../limits/O2-two-way-ports-after-a-boot.md)'s fix, and were never released.

**Cause.** The stand-in ports were one pool for whoever came first, and those in the kernel's range were skipped.

**Fix.** An entry gets another while it has less than an even share of those released, or fewer than are left. Where the kernel's range has the stand-in ports, ordinary flows leave them out instead.

**Not chosen.** Even shares alone: with 1,000 entries, each would get one port in 80 s.

**Cost.** In those two minutes, one of several entries admits about six new clients a second, even if the others are idle. Ordinary flows have up to 4,500 fewer ports of a wide range.
If the stand-in ports are reserved, or are most of the range, a first start still waits two minutes, since no port is known to have rested.

**Tests.** `an_entry_with_ever_new_clients_leaves_stand_in_ports_for_the_others` and `a_first_start_serves_clients_if_the_kernel_hands_out_the_stand_in_ports`.
