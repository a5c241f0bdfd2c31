# PL2. A write waits for a router's ARP, and reaches the PLC after a release

Status: fixed

Found by an outside check (a model), on real processes and on both routes.

**How it showed.** The PLC was behind a router that answered no ARP for a moment. The crane dropped only what its kernel held for the PLC's own address.

**Fix.** It drops what is held for the next hop to each forward's machine.

**Tests.** `what_the_cranes_kernel_holds…` in `program/tunnel/desks.rs`.
