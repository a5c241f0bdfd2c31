# Z33. A fall of the MTU loses long packets

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** There was no time to try one.

**Test.** `a_narrow_hop_is_ready_for_a_cut_at_any_time` is expected to fail for cuts in the first 50 ms.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A hop's MTU falls while it is in use, or a narrow hop is needed before its probe is answered. One under 2.4 Mbit/s is not probed ahead | That path loses its long packets for 50 to 160 ms and the hop's RTT, or up to two rare messages | Have a second path, or set the lowest `mtu` that the link ever has |
