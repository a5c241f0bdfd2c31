# X10. A hop that passes probes, but no symbol of that size, never settles

Status: fixed

**How it shows.** A crane's port changes, and an outsider passes on each datagram for the old port unless it has a whole symbol. The only path misses 54% of its messages, each with its number.
Version 0.2 moved to the new port, and missed nothing.

**The cause.** The MTU falls, the parts pass, and the next probe raises the MTU again. The parts are so many that over half of the datagrams arrive, so the old address is not given up.
By reading, a route that shares one flow among links of different MTUs would make the MTU swing in the same way.

**Fix.** After three black holes with no record of that size arriving between them, a hop keeps to three quarters of the size for 30 s, whatever its probes say. That time doubles with each further one, up to about an hour.
One whole record that arrives starts the count again, so the chance losses of a radio rarely add up.

**Cost.** Each try after such a time loses the long packets of three Acks. A hop that has healed splits its packets until the time is over.
The end stays at its old port while the outsider passes most datagrams on, which is [O8](../limits/O8-raced-first-initial-and-guessed-tags.md).

**Tests.** `an_outsider_who_withholds_only_whole_symbols_costs_no_message` was an expected failure, and misses nothing now. `probes_that_pass_where_no_record_does_are_believed_ever_more_rarely_until_the_hop_heals` plays 1,000 s of it.
