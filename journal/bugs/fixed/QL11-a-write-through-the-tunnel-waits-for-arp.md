# QL11. A write through `[tunnel]` waits for ARP, and reaches the PLC after a confirmed release

Status: fixed

Found by the outside test of clients and connectors (a model), on real processes.

**How it showed.** The PLC answered no ARP for 1.5 s. It got a write 1.8 s after `hawser release` had succeeded.

**Cause.** The crane's kernel held the packet. [YD8](YD8-a-write-that-waits-for-arp-follows-a-release.md) dropped such packets only for the desks' tunnel.

**Fix.** At each change of control, and when the peer is removed, a crane that has been written to marks all its unresolved neighbours as failed, of IPv4 and IPv6. So does a new process at its first word of control.
It does not guess the next hop from a packet's address, which NAT on the crane may have changed.

**Cost.** Other programs' packets that wait for ARP at that instant are dropped too. The worker reads the table of neighbours, which may wait for the kernel's lock on devices.

**Not changed.** While control stays the same, such a packet may still be late with no word. A crane that is cut off drops nothing until it hears of the change.

**Test.** `what_the_cranes_kernel_holds_for_a_silent_neighbour_is_dropped_at_a_change_of_control` failed before.
