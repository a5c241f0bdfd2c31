# One rig for real processes

**Problem.** At a4f87b33 four rigs tested real processes, with 9,200 lines: `tests/independent`, `tests/faults`, and the stream check and the hand-over check, which were
not in the repository. Each had its own processes, proxies, record and verdict. CI ran only the first, so 140 of 141 cases could break unseen.

**Decision.** All cases are in [`tests/system`](../../tests/system/README.md), behind one runner, one isolation and one verdict. CI runs their safety rules.

| option | why or why not |
| --- | --- |
| All in Rust, on the stream check | Then processes, proxies and the record would exist exactly once. But 105 Python cases draw their faults from Python's generator, so a port gives each seed other faults, and each judge would be written anew. Not tried |
| All in Python | The stream check's proxies carry 130,000 datagrams a second (`fades-40ms`). One Python thread cannot. Not tried |
| **One engine for each language** | Chosen. `traffic/` plays what was the stream check and `tests/independent`; `rig/` plays what were the fault cases and the hand-over check |

**The size is a miss.** The aim was 6,000 lines, and there are 10,100. The old Python had lines of up to 170 columns and no annotations, and the stream check had 130 columns.
In the project's formats the stream check alone grew from 3,400 lines to 4,200. Processes, proxies and the record exist twice, where they existed four times.

## Where each case went

| old rig and case | now | what differs |
| --- | --- | --- |
| stream check: all 35 | the same names; `traffic/src/cases.rs` | `restart-state` begins with a take. Files state `mtu = 1400`, the default of that time. `--vary` is gone |
| `tests/faults`: `reloads-`, `clocks-`, `releases-`, `takeovers-`, `takes-`, `boots-`, `pauses-`, `budget-` | the same names; the module of that name in `cases/` | set-up waits up to 30 s for a process |
| `tests/faults`: `disks-`, `terms-` | the same names and modules | A round with a boot ends with a take, and until then the crane must obey nobody. The excuse "nobody could know" is gone |
| `tests/faults`: `overload-`, `stalls-`, `narrow-` | the same names; `cases/loaded.py` | `overload-hand-over` begins with a take |
| hand-over check: `H1a_...`, `control_...` | `handover-h1a-...`, `handover-control-...` | They begin with a take. The kernel dates each arrival |
| hand-over check: tunnel and two-way UDP (H9 to H12, five controls) | `carriers-h9-...`, `carriers-control-...` | The kernel dates each arrival |
| hand-over check: swarm, seeds 1 to 5; `--falsify` | `swarm-1` to `swarm-5`; `self-test-swarm` | They begin with a take |
| `tests/independent`: the run in CI, and its falsified records | `every-fault-briefly`; `traffic/src/phases/`, `judge/phases.rs`, `falsify.rs` | See below |
| `tests/independent --cranes 8 --seconds 80 --strict` | `every-fault-long` with `--timed` | The same |

The `every-fault-` cases keep the script, its seed and order, the traffic's rates and sizes, the paths and the limits. Which datagram is lost and each message's size now come from the
stream check's generator, and the sizes repeat after 20 s. Each console has its own socket. The stream check's rules on frames and processes apply too.
The lies about bytes and order are planted in the gateway with no frames there, and in gateways with frames in `self-test`.

## The same verdicts

With the program of a4f87b33, the old rigs and the new:

| case | old | new |
| --- | --- | --- |
| `fades-40ms`, timed | P8 broken: 0.27% of the video missed | P8 broken: 0.30% |
| `narrow-frames`, timed | broken: 12% missed | broken: 5% |
| `relay-upgrade`, `self-test`, `narrow-last-path`, timed | held | held |
| `reloads-unchanged`, `clocks-all`, `takeovers-far` | held, with 31 steps and 15 faults | the same |
| H1c, H2a, H6, H9, H12 | held | held |
| `disks-sound` | held in its last full run | broken, as it must be: that program obeys after a boot with no take |

## What a busy machine showed

The first whole run had 16 cores of a machine with a load of 100 to 180, and took 395 s. 132 of 142 cases held.

- Eight cases had streams that lost every message, each with its number. The judge places an epoch's numbers by its first delivery, so it called them unnumbered.
  Now it counts such losses, and an epoch that delivers nothing breaks a timed rule.
- The two cases with 400 processes delivered nothing, with proxies up to 1.8 s late. CI leaves them out.
- In a later run, clients that were 12 s behind sent until the shutdown, and nine messages had no time to get a number. On shared cores the shutdown now waits.
- When the shell that had started a run ended, the kernel woke the paused nodes of its orphaned process group. Each case now has its own group.

The second whole run got the time of three cores out of its 16, and took 502 s. No safety rule broke, and 134 of 140 cases held. The other six were not played to any purpose:

- `slow-alone` delivered nothing through its two proxy threads. On shared cores it now has ten.
- The set-up of `handover-control-a-removed-controller-counts-as-released` races a takeover, and lost. It now gives a refused take again.
- Four `overload-` cases of `cases/loaded.py` delivered under 100 messages. That is left: on a machine so starved they end with `ERROR`.

No whole run has been made on idle cores, with or without `--timed`. From the cases' weights, CI should take about 200 s on 32 cores.
