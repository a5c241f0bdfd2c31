# The release of 0.3.0

*Old* is a4f87b33, the released 0.2.0. *New* is a release build of 5d42735d with the version 0.3.0, unless another commit is named. So the later commits were not in these runs, among them the new check for hidden pauses.
All ran on one shared machine, with a load of 45 to 100 on 22 cores.

## The upgrade

Ten hosts, each with a real systemd in namespaces of its own: five cranes, two centres' hosts, and three relays in two pools. The links had no delay or loss, and `nsenter` stood in for `ssh`.
The old program made the fleet's files and ran under its own units. The inventory had `takeover_after = "500ms"`, a two-way entry, and an exception with a `generation` and a `key_version`.
The commands were read from [the changelog](../../CHANGELOG.md#moving-a-running-port-from-02), and installed the new Debian package.

Each crane sent 500 messages of video a second. Both centres sent every crane 100 commands a second, 100 two-way requests, and in one run 100 datagrams through a tunnel. The applications checked every byte.

| crane | before | video lost | commands lost | gap | with a tunnel, at c42717ba | afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | no list of consoles | 280 | 55 | 0.57 s | 310, 63, 0.64 s | the same host |
| 2 | its own host in control | 245 | 49 | 0.50 s | 265, 54, 0.55 s | the same host |
| 3 | its standby in control | 290 | 58 | 0.59 s | 285, 57, 0.58 s | the standby |
| 4 | listed, and released | | | | | nobody, until a take |
| 5 | no list, and released | | | | | the same |

The two-way requests and the tunnel lost as many as the commands, within one. Each crane had that one gap, at its own move. Nothing was wrong, doubled, out of order or from a console with no control,
and no host logged `wrong_version`. An old relay that was killed half-way came back as the old program. In one more run, with a debug build, the gaps were 0.69 to 0.87 s.

The first steps failed twice, and the product was changed for each:

- **Moving each crane's number between two inventories** was refused, since an `[[exception]]` named a crane that had left. Moving those too is how a raised `key_version` would be forgotten. So `hawser fleet` has `--only` and `--except`.
- **A moved crane's tunnel was dead until the last crane of its host had moved,** for 5 to 21 s here. Both devices have the centre's network, and the older route won. A tunnel now has a route for each peer.

**Not tried:** a boot in the middle, direct paths, and moving back through the pools.

## What was stored

`stored_files.rs` opens the files of both a4f87b33 and 2b92335. Each old program also ran afresh, and was then replaced by the new one, its relay first:

| | a4f87b33 | 2b92335, to the build before c42717ba |
| --- | --- | --- |
| the three kinds of `hawser init` | open; the plain one carries a message | the same |
| its own `kestrel.toml` and `fleet.key` | all 4,112 files are the same | the same |
| a listed crane that a standby has taken | obeys that standby | **needs a take,** since that build kept its controller only on the disk |
| a listed crane that was released | obeys nobody | the same |
| a crane with no list | runs on | the same. That build saved no release of such a crane |

Going back from c42717ba to a4f87b33 kept each release, and a listed crane needed a take.

## Programs that follow the old manual

| what | result |
| --- | --- |
| every command and option in the old `--help` | is still there. The hidden `hawser pass` is not |
| the four Rust examples | compile unchanged. `two_way` runs, and so do `crane` and `console` on files of the old `init` |
| the three C examples, with the old header and the packaged library | run |
| the Python package's old tests, and `two_way.py`, on the wheel | 12 of 13 pass. The other expects a listed crane to obey with no take, which is step 3 of the upgrade |
| the GStreamer pipelines, with the packaged plugin | 1,274 frames in 22 s. On quiet cores x264 was back at 8 Mbit/s 6 and 9 s after the rain; at a load of 100 it reached only 4.6 in 10 s |
| the files of the hand-over and of the reference | a take and a command pass; `hawser check` passes |
| the operations guide | differs from today's, which a test runs, only in its `min_delay` |
| its 50 scenario files | load |

## The packages

Each ran with the clone hidden, and the Debian package in an overlay of the system. The job was 12,000 messages in 6 s over three relays, with the fibre's killed half-way.

| from | arrived intact and in order |
| --- | --- |
| `scripts/package`, 9.5 MB | 12,000 |
| `pip wheel ./bindings/python`, 11 MB, with both ends in Python | 12,000 |
| `cargo install --locked --git file://CLONE hawser-cli` | 12,000 |

- **The plugin** is in the Debian package, and GStreamer finds it with no setting. The wheel and the container image do not have it.
- **The ARM64 package,** built without optimisation at c42717ba, has the plugin if `libgstreamer1.0-dev:arm64` is installed, and `gst-inspect-1.0` loaded that in an emulator.
  It depended on `libgcc-s1-arm64-cross`. The script now corrects that name; the package was not built again, and has never been installed on an ARM64 host.
- **The README** was typed in a fresh clone, with a warm target folder. The first stream printed `hello`. The video ran for 40 s through two cuts, with no loss and no error of the decoder. `ffplay` had a dummy screen.
- **`cargo deny check licenses bans sources`** passes, with cargo-deny 0.19.0 at c538f867. `advisories` could not fetch its database, so **they have not been checked.**

## The field's cases

| cases | at c538f867 | new |
| --- | --- | --- |
| the 17 of other transports' users, W1 to W12 | 16. The router that marks everything failed, which was [S26](../bugs/fixed/S26-pause-taken-for-a-slow-link.md) | 16. **The narrow router missed 0.16%,** where 0.1% is allowed |
| the 13 of Linux's and systemd's manuals: V1 to V11, the units and the stored files | 10, and three lacked their set-up | 13 |
| a closed pipe, a stale write in the tunnel, large keyframes | | 3 |

The narrow router failed while the ten hosts of the upgrade ran beside it, and had no IP fragments. It was then given twelve more runs, eight on the busy cores and four on quiet ones, and each missed 0.00%.
A stall of its Python delay line would explain it, but was not shown.

Two cases were changed. The stale write takes its crane after the start. The stored files' case gave the old program today's inventory, and old ends a new relay, which cannot work with a new protocol; it now gives them their own.

## The manual

Every name in backticks was looked up in the source, every option in `--help`, and every key, event, alarm and alert of the code in the manual. Its figures were read beside the code's named constants, which leaves out those that are computed.
Five statements were false: that the builders have every key, that a relay has no setting for any connection, that the bindings use only `hawser`, that the README has a GStreamer example, and that relays can always be upgraded one at a time.

The README and `docs/` have 333 KB, from 344, and the aim was 235. The 11 KB went to the READMEs of `hawser-sim` and `hawser-lab`, and to the rings' module. Little is said twice, so much more would have cost facts.
The protocol and the coding take 90 KB, and the other pages for contributors 46.
