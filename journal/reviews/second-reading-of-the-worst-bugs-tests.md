# A second reading of the changed tests

By a model that wrote none of them

It read every change of an existing test, judge, rig or limit since 1f95b93d, up to 03973874. It ran nothing. Its patches are applied, but for the first row, whose excuse became narrower still: only a stopped child or a standstill of 80 ms counts.

| change | verdict | why |
| --- | --- | --- |
| `clocks/claims.rs`, `watch/commands.rs`, `watch/desks.rs`: a stall excuses `deadline_missed` | **looser** | `Stalls` adds up the waits of all tests' threads, so in a full run it nearly always says yes. A false `deadline_missed` at a start or at a covered cut now passes. Patch: count only the test's own threads and children. On crowded cores the excuse stays wide |
| `Stalls` also sees a late wake and a stopped child | as strict | both are true stalls |
| `handover.rs`: a repeated name before a command is no news | **slightly looser, and can fail by chance** | two repeats in a row pass. A kill between a name and its command counts as a new controller. Patches for both. Each command must now carry its console too |
| the system rig leaves out that repeat | as strict | a repeat with no message after it is still noted |
| `own_host.rs`: a firewall's drops | **looser, as asked** | they get no number and no alarm, and nothing tests for either. The cost is [recorded](../decisions/gateway-evidence.md). None may count as `received` or lost |
| two tests of `received` in `own_host.rs`, and four in `doubt.rs` | deleted, as asked | the inference is gone. Exact outcomes still show that others' drops cost a stream nothing |
| `own_host.rs`: a full socket, a flood, NAT | as strict or stricter | FD3's drops keep their numbers. The NAT test's exact count depends on when ARP gives up. Patch: a fresh neighbour for each case |
| `accounts`, `last_numbers.rs`, both `restarts.rs`, `ledger.rs`, `outlet.rs`: `passed_on` for `received` | as strict | the same counts under the new rule. `accounts` also demands that the other count is zero |
| `accounts/desks.rs`: a desk's new deadline ends no drive | stricter | no new assignment follows, and a message must still get through |
| `receipts.rs`: a frame of the link may come first (XT9) | as strict | only after a logged change of the link, and it goes on until the old case has been played |
| `forwarding.rs`, `lab.rs`, `supervisor.rs`, `api/desks.rs` | as strict | they wait for a state, or go on after an interrupted read. The limits are the same |
| the model's judge | stricter | it also judges `if_free`, a refusal as too old, and a release with no word of the desk |
| `batches.rs` (moved), `tail.rs`, `frame.rs`, `egress.rs`, the switchboard, the port's view, the wire format | as strict | new signatures and fields. The test of an unknown intent now plays seven |
| `tests/open-bugs/run` and its rigs | looser as asked, and stricter | "most bugs did not show" is gone, and a time-out is only noted, even of a certain bug. Any broken rig now fails. CL4 keeps its case and gains one |
| `core/rig.py` and the script of XO13 | deleted | no script used that rig. XO13 is fixed and has a test, and ZD6 has the rest |
| `scripts/test` | as strict | each program still runs once |
| new tests in real time | none asserts nothing | two in `api/edits.rs` count epochs, but do not wait for the first. One in `own_host.rs` races the thread that finds an interface. Patches: wait for each. `a_secret_has_its_name_only_once_it_is_whole` would accept a secret that is cut short but not empty |
