# Z28. A relay's false receipts change the repairs

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**How it shows.** A relay whose receipts name nothing draws up to 1.6 packets for each message onto its own path. One whose receipts name everything takes that path's repairs away.

**Why no fix can mend it.** An end sees only the receipts, and what its peer reports. Each lie gives it the same as a case that needs the answer that the lie gets.

| the lie | the same receipts and reports come from | which must get |
| --- | --- | --- |
| it denies a packet that it has, and forwards only the repeat | an honest relay whose hop has lost that packet | the repeat |
| it confirms a packet that it lacks | a relay that has the packet, and loses it afterwards | no repeat on that hop, which could not help |

A liar that forwards the first copy too could be caught, but it can as well wait for the repeat. So the harm can only be bounded, and kept to the liar's path.

**Tests of the bounds.** `no_lie_about_receipts_is_worse_than_a_cut` and `a_receipt_counts_only_for_its_own_path_and_can_ask_for_only_so_much`. Both run the ends' own code in the simulator. No relay has lied on real processes.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
