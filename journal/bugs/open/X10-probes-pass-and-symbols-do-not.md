# X10. A hop that passes probes, but no symbol of that size, never settles

Status: open

**How it shows.** A crane's port changes, and an outsider passes on each datagram for the old port unless it has a whole symbol. The only path misses 54% of its messages, each with its number.
Version 0.2 moved to the new port, and missed nothing.

**The cause.** The MTU falls, the parts pass, and the next probe raises the MTU again. The parts are so many that over half of the datagrams arrive, so the old address is not given up.
By reading, a route that shares one flow among links of different MTUs would make the MTU swing in the same way.

**A possible fix.** After a size has become a black hole twice, wait longer each time before it is probed. Chance losses on a radio look the same, so that needs measuring.

**The test** is `an_outsider_who_withholds_only_whole_symbols_costs_no_message`, an expected failure. It is the body that `control_packets_that_an_outsider_passes_on_do_not_keep_an_end_from_its_new_port` had before parts existed.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Somebody on a hop passes its MTU probes, but drops data of the same size | That path loses about half of its long packets for as long as this lasts | Set a lower `mtu`, or have a second path |
