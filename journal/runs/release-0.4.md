# The release of 0.4.0

*Old* is d1d6d5e9, the released 0.3.0. All ran on three shared cores beside builds, so the times are longer than an idle machine's.

## The upgrade

Twelve machines, each with a real systemd in namespaces of its own: four cranes, a host and its standby, a third host, a relay for each of two pools, and three desks. The links had no delay or loss, and `nsenter` stood in for `ssh`.
The old package was deployed by its own manual, with `takeover_after = "500ms"`, the API, and own keys for a crane and a desk. Crane 1 was at its host, crane 2 at its standby, crane 3 released, and crane 4 had no list. Two desks drove, and one watched through one pool.

The commands were read from [the changelog](../../CHANGELOG.md#upgrading-from-030). The port went through steps 1 to 5, all the way back to 0.3.0, forwards again, and through step 6 and back.
Each crane sent video to its desk and telemetry to its host, each desk sent commands, and each host sent jobs, all at 100 messages a second. Every byte, frame and number was checked.

Run A had a release build of 691369fd. Run B had a debug build with the fixes below, and a tunnel, which answered a ping at the right host after steps 4 and 5 and the way back.

| step | gap between crane and host: A; B | gap at its desk, up to the new assignment: A; B |
| --- | --- | --- |
| 1, 2, 3, 5, and the way back from 3 and 5 | none | none |
| 4, crane 1 | 3.5; 2.5 s | 6.7; 5.6 s |
| 4, cranes 2 and 3 together | 5.4; 4.9 s | 7.0; 6.0 s |
| 4, crane 4 | 2.7; 2.1 s | 5.1; 3.3 s |
| back from 4 | 1.4 to 4.2; 1.4 to 3.0 s | 2.8 to 6.1; 3.1 to 6.9 s |
| 4 again, all cranes before any desk | 1.9 to 2.6; 2.1 to 3.1 s | 7.4 to 11.3; 6.9 to 11.3 s |
| 6, the roll-out | none | none |
| 6, the assignment | none | failed; 28 and 42 ms |
| then the host is killed | 0.4; 0.7 s | **0.4 s**; none |
| back from 6 | none | failed; 21 to 30 ms of video, and no commands until the assignment, 11 s later |

The gaps of step 4 last as long as the script's commands. Of 205,357 and 192,443 messages, none was wrong, doubled, out of order, from the wrong sender, or late without being named.
Run A had one stall, in which three streams of cranes that were not moving each lost a message. An old relay that was killed half-way came back as the old program.

**A port that stands still** was played once, from old to 691369fd and back. The cranes were cut off for 1.3 to 2.7 s, and the drivers for 4.0 to 5.3 s. The watcher lost 10 to 11 s, since its only relay restarted first. Every controller and the release stayed, both ways.

What failed:

- **Step 6 did not change the route,** and its way back left the desks unable to drive. That is [UG2](../bugs/fixed/UG2-a-reload-does-not-change-a-desks-route.md), which is fixed.
- **The first `divide` warned of missing or damaged files,** because step 3 writes none for the centres. `hawser fleet` now knows that. Step 3 cannot write them all, since new relays' ports are refused with `takeover_after`.
- **Going back with the standby named first gave it the crane,** in run A. 0.3.0 does not wait for its controller after a downgrade, as 0.4.0 does after an upgrade. The step says so. Forwards, the same mistake moved nothing.
- **`status --fleet` shows a 0.3.0 host as not answering.** The step says that it shows only what has moved. `hawser desk --fleet` commands both versions.
- **The former text** sent the reader to the scripts for 0.2, which knew no desks, and left `scripts/deploy` with the wrong unit. That script now has `instance`, `deploy` and `stop_on`.
  It also forbade the new `hawser fleet` on the old output, for no reason that could be found: all hosts' files were the same, for this inventory and for the example's 4,118.
- In run A, crane 2's take at the standby was refused during the set-up, since it followed another at once. So only run B and the port that stood still had a standby in control from the start.

**Not tried:** the final code, a boot in the middle, `direct` pools, a `[desk_tunnel]`, and Prometheus.

## What was stored

`tests/stored/d1d6d5e9` had a fleet with its ledger and state. It now also has the three kinds of `hawser init`, a survey, and a fleet with a desk, an own key and a revocation.
That fleet's state has an incident, a player's RTP source and a record of two-way ports. All open with no change to the program: the player keeps its source, a retired key cannot return, and `explain` and the survey print what 0.3.0 printed.
There is still no sample of c538f867's state directory, apart from its incidents.

## The packages

Each ran with the clones hidden. The job was the README's first stream, and then 12,000 messages in 6 s over three relays, with the fibre's killed half-way.

| from | build | arrived intact and in order |
| --- | --- | --- |
| `scripts/package` in a fresh clone, 11.4 MB, installed in an overlay of the system | 8f9a624b, the real release profile | 12,000 |
| `pip wheel ./bindings/python`, 3.5 MB, with both ends in Python, and the package's relays | b5135c8b, thin LTO, no debug information | 12,000 |
| `scripts/package` again, 12.2 MB | 86ef0515, the release profile, profile-guided | 12,000 |
| the README's `cargo install --locked --path crates/hawser-cli`, in a fresh clone | the same, with no debug information | 12,000 |
| `cargo install --locked --git file://CLONE hawser-cli` | fc941148, the release profile. Cargo ignores the project's configuration here, so it is not profile-guided | 12,000 |

GStreamer found the package's plugin with no setting. The wheel was not built with the release profile.
A first `cargo install --git` failed to compile, in a target folder that an install of an earlier commit had used. The one above had a new folder.

## Other processors

| tests that pass | ARM64: `scripts/cargo-arm64` at b5135c8b | AVX2 alone: 691369fd's tests in `qemu-x86_64 -cpu Haswell` |
| --- | --- | --- |
| `hawser-codec`, with its limits and its vectors | 27 of 27 | 27 of 27 |
| `hawser-wire`; `hawser-plane`; `hawser-relay` | all 30; 23; 11 | all 30; 21; 10 |
| `hawser-proto`, with the protocol's vectors | 94 of 94 | 94 of 94 |
| `hawser-io` | **22 of 29** | not run |

- **No socket has worked on ARM64.** Each of those seven failures, and all ten of `tests/sockets.rs`, is "Protocol not available". In the one that was traced, qemu 7.2 refused `SO_TIMESTAMPING`.
- The eight model checks of the hand-over were left out of both. In the emulator they had not ended after a quarter of an hour on a third of a core.
- The codec's `against_elimination` and `memory` passed on ARM64 at 8f9a624b.
- The six tests of the protocol's vectors first failed with AVX2, when their program was started outside its crate's folder. They pass in that folder.
