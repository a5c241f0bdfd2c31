# A2. Move drops queued packets

Status: fixed in part

**Found by** the outside test of the core (a model).

**How it showed.** On a clean path, 60 moves left 30 to 39 gaps.

**Causes.** A move dropped the packets that its connection had in the fair queue, and a packet was refused if its trunk was left while it waited there.

**Fix, in part.** The queue travels with the connection, and the peer's packets count whichever trunk brought them. See also [A3](../fixed/A3-token-renewed-during-a-move.md).

**Left.** The script has not held. At its own rate the first thread was overloaded on this machine, and lost messages half a second from any move. At 80,000 messages a second, one run had 2 gaps in 57 moves, both within 90 ms of one.
A later one had 26 in 59, of which the last six lay 176 to 431 ms from a move. Neither was traced. A third had 47, and so had its control with one thread, so that load was an overload too. The control had 66 gaps on the build before these changes. A trunk with one member packs no short messages together, which may add to the load.

**Test.** `a_deferred_connection_takes_its_queued_packets_along` failed before the fix. [Its script](../../../tests/open-bugs/core/a2-move-drops-queued-packets.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
