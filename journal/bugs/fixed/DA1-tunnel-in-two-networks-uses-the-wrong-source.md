# DA1. A tunnel with addresses in two networks loses what is sent to the second

Status: fixed

**Found by** the outside test of desks (a model). c538f867 did not have it.

**How it showed.** 100 of 100 datagrams to a crane in the second network were lost. They came from the centre's address in the first, which the crane does not allow.

**Cause.** 9c558a2c gave the peers within the device's own networks routes of their own. Unlike the network's route, those named no source, so the kernel took the device's first address.

**Fix.** The addresses come first, and each IPv4 route names the address of the smallest own network that contains it. The networks behind a peer had the same mistake, also in c538f867. They now get the peer's source.

**What failed.** The first try also gave a peer's IPv6 routes its IPv4 source. The kernel refuses that, so 15 tests failed.

**Cost.** A network behind a peer of the second network sees another source than before. A peer with no address in any own network still gets the first. For IPv6 the kernel chooses the nearest, as it always did.

**Test.** `a_crane_in_the_second_of_two_networks_is_reached_and_so_is_its_plc`.
