# Z19. A panic ends all of a host's connections

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**What failed: to catch the panic, and drop only its connection.** A trial planted one panic in a delivery, at a gateway with 12 peers on one thread, each with 200 messages a second. Each row is one run.

| the panic | the other 11 peers | its own peer |
| --- | --- | --- |
| ends the process, which starts again after 100 ms, as now | miss 31 to 35 messages each | the same, with their numbers in `lost_after_end` |
| is caught around the turn | miss none, but eight take 11 ms in place of 2 from then on, with no alarm | has no message, no end and no line from then on, also after a reload |
| is caught around the call for its events | are unharmed | the same |

By reading, the second row loses the list of connections that the turn was to serve. The third covers only deliveries: reading packets and sending also change the trunks and queues that all peers share.
And only a process's start names what a crash has left unchecked or unnumbered. So a fix needs that recovery for a single peer, and shared state that survives an unwind at any point. Neither was built, and the trial was dropped.

So the work is to find panics.
libFuzzer found none in four core-minutes each of `receipts`, `relay`, `peer`, `consoles`, `ring` and `parsers`, at 9035785b.

**Test.** `no_ack_or_part_stops_a_side_from_sending_or_makes_it_exceed_its_mtu` plays 300,000 datagrams of hostile Acks and Parts. It passed at once.
It has no expected failure: no input is known that makes the program panic, so only a patched build shows it.

[The README](../../../README.md#known-issues) lists it.
