# Z19. A panic ends all of a host's connections

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** None: a worker that has panicked cannot be trusted with its other connections. So the work is to find panics.
libFuzzer found none in four core-minutes each of `receipts`, `relay`, `peer`, `consoles`, `ring` and `parsers`, at 9035785b.

**Test.** `no_ack_or_part_stops_a_side_from_sending_or_makes_it_exceed_its_mtu` plays 300,000 datagrams of hostile Acks and Parts. It passed at once.

[The README](../../../README.md#known-issues) lists it.
