# A second reading of the tests that changed since d816df5f

A reader who wrote none of the changes compared d816df5f with 79ea86dc. Nothing was built or run, so every finding is by reading.
Paths are under `crates/`, and `program/` is `hawser-cli/tests/program/`. The new scripts of open bugs and the new scenario of S27 were not read.

No ceiling was loosened, no seed was dropped, and no existing test became ignored. Three tests demand less than before, and one is easier than the product's case.

## Weaker

| Where | What changed | What would mend it |
| --- | --- | --- |
| `hawser-sim/src/transport.rs:66` | With `rates = false`, the simulator sets `is_rate_assumed` on every path. The product never sets it on a relayed path, which has its token's rate (`hawser/src/config/path.rs:49`). All three paths of `found/S15-no-rate-beside-bulk-seed-596.toml` have relays. So it lost its ceiling through a slow start that real ends would not make there. The same holds for the swarm's relayed draws. | Set the flag as the product does, and prove S15 on direct paths. If the relayed case then fails, it is still open. The changelog should say "on a direct path". |
| `program/supervisor.rs:217` | The trace may now write `/dev/shm/hawser-notes-*`, and so may the relay's. The reason is true: under the unit that file is in `RuntimeDirectory`. But the test does not set that directory, so it would miss a program that ignored it. | Set `RUNTIME_DIRECTORY`, and allow only endpoints to write their notes there. |
| `hawser-io/src/unix_listeners.rs:75` | The test now gives the socket's inode, and one list is read in place of eight. No test shows that discovery finds the inode (`announced_inodes`), since the list covers for it. Processes of an older version have lost the protection that this test checked. | Test that a running service's inode is announced and found. |
| `hawser-worker/src/endpoint/order.rs:357` | Four streams must run again after two steps, where it was one. The order is checked as strictly, and a new assertion forbids the overshoot. | Nothing. The old test took room for 1.7 times the load as room for twice, which is O5's fault. |

## Scripts whose successors cover less

- **A6.** The script reloaded a real gateway. Its successor calls `allow_overlap` itself (`hawser-sim/tests/adversity/closing.rs:224`). No new test checks that a gateway turns it on (`hawser/src/runtime/peer.rs:117`).
- **VG8.** Only the script showed the false dip, as the bug's file says. The new test failed only on the rates.

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `random_pauses.rs` | Stricter. The excuse is gone, and every old seed is kept. Seed 506,666 must now pass. N18's expected failures are on new seeds. |
| Ceilings of N20, D10 and Z7 | Tighter. N20's worst run, 0.9999, is also above its old ceiling. |
| K15, Z26, D1, LE1, RS1, and D10's first test | Expected failures became plain assertions, with the same limits or more. |
| Eight scenarios moved to `found/` | Unchanged, and with no ceilings. See S15 above. Nobody has traced what mended S19's. |
| The swarm | It draws bulk with no rates again. See S15 above. |
| The survey's `long_run` | The same seeds and majority, and one more limit. It runs with the printed rates in place of the true ones. |
| `accounts/reader.rs` | Stricter: it no longer reads around LE1. |
| `two_way/` and `gateways/replies.rs` | They compare ports, which keeps them as strict now that addresses vary. There are as many clients. |
| The thief in `fleet_changes.rs` | It runs from another folder, and the crane must still refuse its key. |
| `shared_deadline.rs`, `consoles/port.rs`, the ignored test of `real_sites.rs` | Code moved into helpers, with the same limits. |
| Wire formats, frames, labels, vectors, `clock/tests.rs`, `shed.rs`, the switchboard's unit test, `state/line.rs` | They follow new kinds and signatures. |
| The test of `precedence.rs` | Moved to `handover/order.rs`, with the same cases. |
| `suspended.c`, `units.rs`, `catalogue.py`, the monitoring rules' tests | Only more steps or cases. |
| A2's script | It turns moves on, so its case is the same. |

Moves are now off by default, so the tests of whole processes no longer run with the balancer. `tests/system/promises.md` no longer claims that P92's cases play the rewriting of RTP; no case was removed.

## New tests that may fail by chance

- `program/memory.rs:20` counts rises of any size in eight intervals, and allows five. A slow start can fail it, and a leak in rare steps passes. It takes 72 s.
- `bindings/gstreamer/tests/pipelines.rs:750` (at the top of the repository) relies on a sleep of 1 s for five buffers to be read ahead.
- `program/api/forwarding.rs:179` reloads straight after one datagram. If the reload overtakes it, the wait for `next: 1` never ends.
- `program/survey/real_sites.rs:174` runs ten surveys at once in real time. It loads the tests beside it, and needs every path found.

## New tests that can pass with nothing checked

Every new test that was read can fail. Two lose their point on a slow machine, and do not say so:

- `program/api/delays.rs:203` accepts any outcome once `TOO_LONG` has passed.
- `program/api/desks.rs:189` does not check that the old command had reached the crane.

## Since then

The real ends start slowly on relayed paths too, as the simulator did (S15). Only an endpoint may write its notes in the test of the unit. A6 is played on real processes again (`program/rings/replaced.rs`). The other doubts stand.
