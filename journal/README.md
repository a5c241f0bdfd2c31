# The journal

One file for each decision: the problem, what was tried and its numbers, what was chosen, and what we got wrong. *The brief* is the
customer's request and our first design notes, which are not in this repository; [`docs/architecture.md`](../docs/architecture.md) has what came of them.
Figures are of the commit that each entry names, or of the time that it was written. [`docs/performance.md`](../docs/performance.md) has the latest.

[The status](status.md) says where the work stands. [The promises](reviews/promises.md) have their last verdicts, from [these checks](runs/promise-checks.md). [The bugs](#the-bugs) are below.

| entry | decision |
| --- | --- |
| [baseline](runs/baseline.md) | The textbook scheme, whole, and its figures: what the rest is measured against. |
| [code-variants](decisions/code-variants.md) | A systematic window that closes on the deadline, and relays that forward first. |
| [delay-asymmetry](decisions/delay-asymmetry.md) | A window for each path. One for all misses forty times as much. |
| [decode-and-recode-cost](decisions/decode-and-recode-cost.md) | Eliminate on coefficients, over missing symbols only. |
| [relay-crash](decisions/relay-crash.md) | Every coded datagram is a whole, true equation, so a stale one is only useless. |
| [layers-and-keys](decisions/layers-and-keys.md) | Three tags on a datagram, and nothing on disk but configuration. |
| [lying-relays](decisions/lying-relays.md) | Keep the sender's repairs in reserve, and shut out only a relay that is proved to lie. |
| [outsiders](decisions/outsiders.md) | What floods, replays, rivals and bad clocks can do, and what broke. |
| [isolation](decisions/isolation.md) | A work budget and a time slice for each stream, and a new send buffer when dead cranes fill one. |
| [swarm](runs/swarm.md) | Random scenarios: what they found, the planted bugs, endurance, and what the stricter swarm demands. |
| [processor-time](decisions/processor-time.md) | A simulated thread's clock runs ahead by the cost of its work. It catches the fair queue's livelock. |
| [relay-overload](decisions/relay-overload.md) | A full relay carries a share of its connections, and the others stop sending to it. |
| [slow-cores](runs/slow-cores.md) | Why stalls and overloads still break promises on slow cores, and what was tried. |
| [overload](decisions/overload.md) | A full thread pauses streams at their sender, the lowest priority first. |
| [fuzzing](decisions/fuzzing.md) | Fuzz with real keys, so as to reach past authentication. |
| [independent-check](reviews/independent-check.md) | The promises, checked from the outside by someone else. |
| [test-isolation](decisions/test-isolation.md) | "Wrong bytes" were another test's. Each test has its own namespace, ports and messages. |
| [repair-shape](decisions/repair-shape.md) | Repairs of two or three symbols far apart in time beat dense ones in fades. |
| [what-goes-where](decisions/what-goes-where.md) | Loads, then layers; when dense is better after all; sender or relay; packing. |
| [redundancy-that-sets-itself](decisions/redundancy-that-sets-itself.md) | Forecast from the losses, not steer by the misses; budgets; `lean`. |
| [special-cases](decisions/special-cases.md) | What each of the sender's special cases is worth. Two are removed. |
| [bugs-of-0.1](decisions/bugs-of-0.1.md) | The protocol bugs that were reported against 0.1, and the rule that replaced each. |
| [congestion-control](decisions/congestion-control.md) | A standing queue is the only signal. One limit for all data, and a quicker one for repairs. |
| [worse-than-copies](decisions/worse-than-copies.md) | Repairs go only a little beyond a proven rate, and back off for long. What helps on radios that stall. |
| [urgency](decisions/urgency.md) | Each deadline judges a path for itself, and the queue follows the most urgent stream. Not every delay is a queue. |
| [connection](decisions/connection.md) | One symmetric connection, a code for each stream, and an announced idle interval. |
| [idle-streams](decisions/idle-streams.md) | A poll visits only live streams, and the receiver's tally lets a silent one stop marking. |
| [target-rate](decisions/target-rate.md) | The rate that survives a cut, held to what a congested path was seen to carry. |
| [wake-ups](decisions/wake-ups.md) | A busy worker takes turns, and the ingress does not coalesce. |
| [endpoint-speed](decisions/endpoint-speed.md) | Where a crane's processor time goes, and what reduced it. |
| [relay-speed](decisions/relay-speed.md) | The same for a relay. |
| [lab-across-machines](decisions/lab-across-machines.md) | Judge each stream where it ends. |
| [lab-bundles](decisions/lab-bundles.md) | Carry emulated links in bundles, inside their own delay. What the test network does. |
| [recorded-links](decisions/recorded-links.md) | The links own a shared bottleneck, so the simulator and the lab play recordings alike. |
| [scale](decisions/scale.md) | Why nothing coordinates, and what broke on the way to 4,000 cranes. |
| [fleet-keys](decisions/fleet-keys.md) | A fleet's keys are derived, not stored. |
| [clock-claims](decisions/clock-claims.md) | `init` writes the one claim that the ends can verify. |
| [settings-by-peer](decisions/settings-by-peer.md) | A stream is named by its peer, builders share the file's checks, and an idle worker still polls. |
| [library](decisions/library.md) | One adapter for each worker, events that stay with their stream, and C structures that can grow. Unordered, steady and two-way delivery. |
| [reloading](decisions/reloading.md) | A reload compares settings, and a failed look-up is an outage. |
| [modems](decisions/modems.md) | The sockets mend themselves below the protocol, and the kernel is asked what is wrong. |
| [tunnel](decisions/tunnel.md) | One device for all peers, a stream for each class, and the peers' addresses as in WireGuard. |
| [arm64](runs/arm64.md) | What has run on ARM64, and what a processor without AES instructions would cost. |
| [watching](decisions/watching.md) | Metrics that stay bounded and off the packet path. |
| [endpoint](decisions/endpoint.md) | The runtime and the simulator drive one scheduler, which asks its driver for the time. |
| [trunks](decisions/trunks.md) | 32 consecutive connections share a hop, in packed datagrams. Tags cover less. |
| [relay-repairs](decisions/relay-repairs.md) | The relay makes the sparse repairs, and the sender leaves out only those that arrive. |
| [version-3-attack](reviews/version-3-attack.md) | An attack on the draft of version 3, and what was done about each finding. |
| [review-of-0.2](reviews/review-of-0.2.md) | An attack on the endpoint, trunks, overload and the controller: seven findings, and a second reading of the changed tests. |
| [handover](decisions/handover.md) | The crane decides who controls it, and a model checker runs the rules. H1 and H2 changed what it does with its disk. |
| [testers](reviews/testers.md) | Fresh testers on real processes: 34 bugs, many of them in plain use of the operator's tools. |
| [bars-of-0.2](runs/bars-of-0.2.md) | What 0.2 had reached in speed and scale, before the work on its bugs. |
| [mixed-builds](runs/mixed-builds.md) | Relays first, then the consoles, then the crane: which mixes of builds were tried. |

## The bugs

One file for each bug that was known at 2b92335 or found since. *In part* and *open* ones are in the README's [known issues](../README.md#known-issues).

| bug | what a user saw | status |
| --- | --- | --- |
| [H1](bugs/open/H1-confirmed-before-saved.md) | A take or release is confirmed before it is saved | fixed in part |
| [H2](bugs/open/H2-old-or-empty-disk.md) | A crane with an old or empty disk does not catch up | fixed in part |
| [H3](bugs/fixed/H3-no-state-directory.md) | Without a `state_directory`, a restart undoes confirmed commands | fixed |
| [H4](bugs/fixed/H4-editing-the-consoles.md) | Editing the list of consoles moves the crane | fixed |
| [H5](bugs/fixed/H5-idle-cranes-outage.md) | An idle crane's own restart or outage gives it to the standby | fixed |
| [H6](bugs/fixed/H6-failed-take-acts-later.md) | A take that failed acts later | fixed |
| [H7](bugs/fixed/H7-take-does-nothing.md) | A take succeeds and does nothing | fixed |
| [H8](bugs/fixed/H8-old-generation.md) | An old `generation` gets a restarted crane | fixed |
| [H9](bugs/fixed/H9-reply-for-the-old-console.md) | A two-way reply for the old console reaches the new one | fixed |
| [H10](bugs/fixed/H10-full-dev-shm.md) | A full `/dev/shm` stops all new two-way clients | fixed |
| [H11](bugs/fixed/H11-new-mac-address.md) | An Ethernet tunnel is dead for up to 50 s after a restart | fixed |
| [H12](bugs/fixed/H12-tunnel-drops-not-counted.md) | Packets that overflow the tunnel's device are never counted | fixed |
| [H13](bugs/fixed/H13-reload-with-a-read-only-disk.md) | A reload with a read-only disk leaves the crane with no connection | fixed |
| [H14](bugs/fixed/H14-local-user-blocks-take.md) | Any local user can still make `take` fail | fixed |
| [H15](bugs/fixed/H15-new-keys.md) | New keys for the controller leave the crane released | fixed |
| [H16](bugs/fixed/H16-new-stream-not-told.md) | A stream that a reload starts is not told the controller | fixed |
| [H17](bugs/fixed/H17-backlog-drops-the-controller.md) | A full backlog names the wrong controller | fixed |
| [H18](bugs/fixed/H18-all-leaves-an-endpoint-out.md) | `release --all` succeeds, and has left an endpoint's cranes out | fixed |
| [H19](bugs/fixed/H19-tunnel-keeps-an-old-address.md) | After a reload, the tunnel still gives an address to its old owner | fixed |
| [T1](bugs/fixed/T1-new-keys-undo-a-release.md) | New keys undo a release if the crane has no list of consoles | fixed |
| [T2](bugs/fixed/T2-fleet-swaps-the-consoles-keys.md) | `hawser fleet` gives a standby another console's key | fixed |
| [T3](bugs/fixed/T3-two-units-share-a-file.md) | Two units with the same id share a crane's file | fixed |
| [T4](bugs/fixed/T4-backup-older-than-the-keys.md) | A backup from before a change of keys undoes a take | fixed |
| [T5](bugs/fixed/T5-fleet-renumbers-the-controller.md) | A new standby gives the controller another number, and cuts it off | fixed |
| [T6](bugs/fixed/T6-a-moved-host-is-stopped.md) | The roll-out stops a host that has changed its centre | fixed |
| [T8](bugs/fixed/T8-downgrade-releases-the-crane.md) | A downgrade releases a crane that lists its consoles | fixed |
| [T9](bugs/fixed/T9-new-keys-cause-a-takeover.md) | A roll-out of new keys gives the crane to its standby | fixed |
| [T14](bugs/fixed/T14-unsaved-release-is-confirmed.md) | A crane with no list confirms a release that it cannot save | fixed |
| [T15](bugs/open/T15-new-id-moves-the-crane.md) | A new id gives the crane to its first console | fixed in part |
| [T17](bugs/fixed/T17-all-leaves-cranes-out.md) | `release --all` leaves out the cranes that have no standby | fixed |
| [T27](bugs/fixed/T27-move-with-new-keys-needs-a-take.md) | The guide leaves out a take after a move with new keys | fixed |
| [T28](bugs/fixed/T28-restart-races-the-takeover.md) | A controller that restarts just in time loses the crane | fixed |
| [C1](bugs/fixed/C1-sender-paused.md) | After the sender's clock stood still, old messages were delivered as fresh | fixed |
| [C2](bugs/fixed/C2-unordered-message-twice.md) | An unordered stream can deliver a message twice | fixed |
| [C3](bugs/fixed/C3-empty-message-zero-target.md) | One empty message leaves the target rate at zero | fixed |
| [C4](bugs/fixed/C4-fragment-shares-its-symbol.md) | An unordered stream delivers wrong bytes if a long message shares a symbol | fixed |
| [C5](bugs/fixed/C5-stale-recoding-buffer.md) | After 12 idle days a relay cannot recode a stream | fixed |
| [T33](bugs/open/T33-recode-all-looks-like-loss.md) | A relay that recodes everything makes its path seem lossy | open |
| [R1](bugs/fixed/R1-send-at-overload.md) | `send_at` made an idle endpoint shed a whole stream | fixed |
| [R2](bugs/fixed/R2-reload-mixes-epochs.md) | A reload that replaces a peer mixes the old epoch with the new | fixed |
| [R3](bugs/fixed/R3-closing-receiver-drops-messages.md) | A reload of a receive stream drops messages and gives them no number | fixed |
| [T30](bugs/open/T30-unclean-end-leaves-no-number.md) | Messages get no number if an end leaves while its peer cannot be reached | open |
| [R4](bugs/fixed/R4-stop-drops-backlog.md) | A stop drops what waits in the gateway, and calls that clean | fixed |
| [R5](bugs/fixed/R5-gstreamer-pause.md) | `hawsersrc` handed over a message seconds late after a pause | fixed |
| [T11](bugs/fixed/T11-gstreamer-stamps-after-a-pause.md) | After a pause, `hawsersrc` had buffers shown seconds late | fixed |
| [T10](bugs/fixed/T10-gstreamer-sink-holds-the-source.md) | The README's GStreamer receiver lost 45% on a perfect link | fixed |
| [T13](bugs/fixed/T13-gstreamer-sink-never-ends.md) | `end-with-sender` never ended if the sender had another element on its file | fixed |
| [R6](bugs/fixed/R6-log-errors-lose-reports.md) | Reports of losses vanish while the log cannot be written | fixed |
| [R7](bugs/fixed/R7-metrics-around-a-reload.md) | The metrics count twice, or not at all, around a reload | fixed |
| [R8](bugs/fixed/R8-fleet-wires-cranes-together.md) | `hawser fleet` wires one crane's status into another's commands | fixed |
| [R9](bugs/fixed/R9-keys-not-synced.md) | Keys are never synced to the disk | fixed |
| [R10](bugs/fixed/R10-child-of-a-fork.md) | The child of a `fork` can never exit | fixed |
| [R11](bugs/fixed/R11-three-small-promises.md) | Two reloads end epochs that they should not, and `hawser check` hangs on a slow rate | fixed |
| [R12](bugs/fixed/R12-own-ports.md) | A centre takes its own gateways' ports, and fails to start | fixed |
| [N1](bugs/open/N1-suspended-receiver.md) | After the receiver's host was suspended, old messages were delivered as fresh | fixed in part |
| [N2](bugs/fixed/N2-slewed-clock.md) | A slewed clock made messages silently late | fixed |
| [N3](bugs/fixed/N3-two-relays-at-one-address.md) | A reload that renames a relay leaves the path dead | fixed |
| [T7](bugs/fixed/T7-drain-leaves-idle-connections.md) | A drain left idle connections behind, and their next commands were lost | fixed |
| [N4](bugs/fixed/N4-all-during-a-reload.md) | `release --all` leaves out a crane that a reload is restarting | fixed |
| [N5](bugs/fixed/N5-ends-that-never-meet.md) | Two ends that reach the same relays never meet | fixed |
| [N6](bugs/fixed/N6-stranger-pins-a-port.md) | A stranger keeps an end on a dead NAT entry | fixed |
| [N7](bugs/fixed/N7-fleet-hides-changes.md) | `hawser fleet` hides what a failed run changed | fixed |
| [N8](bugs/fixed/N8-start-waits-for-the-dns.md) | A silent DNS holds up a start for 10 s | fixed |
| [N9](bugs/fixed/N9-link-local-standby.md) | The standby of a link-local relay never takes over | fixed |
| [N10](bugs/fixed/N10-long-steady-latency.md) | A long steady latency was cut short | fixed |
| [N11](bugs/open/N11-hidden-pause.md) | A pause of the receiver that no clock shows made messages silently late | fixed in part |
| [N12](bugs/fixed/N12-check-passes-clashing-ports.md) | `hawser check` passes a file that cannot start | fixed |
| [N13](bugs/fixed/N13-raced-renewal.md) | An outsider steals a path when a token is renewed | fixed |
| [N14](bugs/fixed/N14-terms-run-out.md) | The terms run out, and two takes both succeed | fixed |
| [N15](bugs/fixed/N15-report-outgrows-the-mtu.md) | A report outgrows the least MTU | fixed |
| [N16](bugs/open/N16-false-claims.md) | A false `min_delay` or `clock_error` can make messages silently late | fixed in part |
| [N17](bugs/open/N17-false-late.md) | Messages that were on time were reported as `late` | fixed in part |
| [T31](bugs/open/T31-held-link-looks-like-a-pause.md) | After a held link, a steady latency released messages early | fixed in part |
| [X1](bugs/open/X1-narrow-path-multiplies-packets.md) | Dropping long datagrams on one path triples the packets on every path | fixed in part |
| [X2](bugs/open/X2-forged-icmp.md) | One forged ICMP message makes a centre fragment a path for ten minutes | fixed in part |
| [X3](bugs/fixed/X3-local-user-blocks-take.md) | Any local user can stop `take`, `release` and `drain` (with H14 and A8) | fixed |
| [X4](bugs/open/X4-standby-takes-the-hop.md) | A console that is not in control uses half of the crane's hop | fixed in part |
| [X5](bugs/open/X5-one-relay-stops-a-thread.md) | One lying relay stops all of a thread's connections, and is never quarantined | fixed in part |
| [X6](bugs/fixed/X6-file-lease.md) | A local user stops a worker thread with a file lease | fixed |
| [X7](bugs/fixed/X7-replayed-initials.md) | Replayed Initials make a relay refuse its honest connections | fixed |
| [T24](bugs/fixed/T24-backlog-dropped-unsent.md) | A long backlog is dropped unsent, and the sender is not told | fixed |
| [T21](bugs/open/T21-waiting-for-arp.md) | Messages wait for ARP in the gateway's own socket | fixed in part |
| [T20](bugs/fixed/T20-bursts-overflow-the-reader.md) | A gateway's bursts overflow the reader's socket, with no `lost` line | fixed |
| [T25](bugs/open/T25-older-messages-cost-fresh-ones.md) | Older messages cost the fresh ones of their stream | fixed in part |
| [T26](bugs/fixed/T26-child-keeps-the-port.md) | The child of a `fork` keeps its parent's port | fixed |
| [O1](bugs/open/O1-no-listener-no-numbers.md) | With nothing listening at a receive gateway, no message gets a `lost` line | fixed in part |
| [O2](bugs/open/O2-two-way-ports-after-a-boot.md) | A two-way reply reaches another client after a boot, or with no table of ports (with H10 and X6) | fixed in part |
| [T12](bugs/open/T12-two-way-ports-of-two-endpoints.md) | A two-way reply reaches a client of another endpoint on the host | fixed in part |
| [T16](bugs/fixed/T16-a-refused-reload-is-hidden.md) | `systemctl reload` and the roll-out hide a refused reload | fixed |
| [T19](bugs/fixed/T19-a-new-class-restarts-the-others.md) | A new tunnel class restarts every class behind it | fixed |
| [T23](bugs/open/T23-two-way-replies-never-come.md) | Three ways in which two-way replies never come | fixed in part |
| [T18](bugs/fixed/T18-two-false-obstacles.md) | Two `obstacle` lines name a false cause | fixed |
| [T34](bugs/open/T34-wrong-key-blames-a-rival.md) | A console that is restarted with a wrong key blames a rival | fixed in part |
| [T22](bugs/fixed/T22-source-ends-on-an-old-epoch.md) | `end-with-sender` ends on an old epoch | fixed |
| [O3](bugs/fixed/O3-latency-cut-to-deadline.md) | A steady latency was cut to the sender's deadline, with no alarm | fixed |
| [O4](bugs/fixed/O4-false-diagnoses.md) | False diagnoses: `deadline_missed` for a tunnel's own drops, and the costs of only the first peer | fixed |
| [O5](bugs/open/O5-hostile-cranes-take-a-thread.md) | Hostile cranes get their neighbours paused, or take a thread together | fixed in part |
| [O6](bugs/open/O6-dead-cranes-cost-a-live-one.md) | A thousand dead cranes cost a live neighbour its messages | fixed in part |
| [O7](bugs/fixed/O7-standby-uses-the-urgent-allowance.md) | A standby uses up the controller's urgent allowance at a relay | fixed |
| [O8](bugs/open/O8-raced-first-initial-and-guessed-tags.md) | A raced first Initial becomes the path, and guesses at a 64-bit tag are not limited | fixed in part |
| [O9](bugs/open/O9-overloaded-receiver-loses-commands.md) | An overloaded receiver loses commands of high priority, and reports losses late | fixed in part |
| [O10](bugs/open/O10-other-slow-returns.md) | Other slow returns | fixed in part |
| [O11](bugs/open/O11-scenarios-fail-on-real-processes.md) | Seven scenario files fail on real processes only; a liar that waits until it is trusted | fixed in part |
| [O12](bugs/open/O12-4000-cranes-missed-1-7-percent.md) | 4,000 cranes missed 1.7% | open |
| [O13](bugs/open/O13-waking-cranes-cost-their-neighbours.md) | Cranes that wake from a pause cost their neighbours messages | open |
| [O14](bugs/fixed/O14-one-token-eight-times-its-rate.md) | One token gives eight times its rate at a relay | fixed |
| [D1](bugs/open/D1-deferred-connection-never-catches-up.md) | A connection that a stall has deferred never catches up | fixed in part |
| [D2](bugs/fixed/D2-passing-stall-pauses-streams.md) | A passing stall pauses streams, which costs more than the stall | fixed |
| [D3](bugs/open/D3-sender-far-behind-pauses-nothing.md) | A sender that is far behind pauses nothing, and raises no alarm | fixed in part |
| [D4](bugs/fixed/D4-overloaded-sender-pauses-too-slowly.md) | An overloaded sender needs seconds to pause enough | fixed |
| [D5](bugs/fixed/D5-paused-streams-never-resume.md) | Paused streams never resume | fixed |
| [D6](bugs/fixed/D6-overloaded-receiver-keeps-nothing-whole.md) | An overloaded receiver keeps no stream whole | fixed |
| [D7](bugs/fixed/D7-sender-just-over-capacity-has-no-alarm.md) | A sender just over its capacity loses messages with no alarm | fixed |
| [T32](bugs/open/T32-starved-receiver-has-no-alarm.md) | A starved receiver with one peer missed nearly everything, with no alarm | fixed in part |
| [T29](bugs/open/T29-overloaded-crane-is-silent.md) | An overloaded sender with one peer raises no alarm, and keeps no stream whole | fixed in part |
| [D8](bugs/fixed/D8-slow-streams-are-paused.md) | Slow streams are paused, in both directions | fixed |
| [D9](bugs/fixed/D9-relay-bars-an-honest-urgent-stream.md) | An overloaded relay bars an honest urgent stream | fixed |
| [D10](bugs/open/D10-idle-peers-keep-a-thread-overloaded.md) | Idle peers wake together and keep a thread overloaded | fixed in part |
| [D11](bugs/open/D11-one-long-stall-pauses-slow-streams.md) | One long stall makes a receiver with many slow streams pause them | fixed in part |
| [D12](bugs/open/D12-flood-of-repairs-on-a-shared-core.md) | A flood of short repairs stops a neighbour on a thread that shares its core | fixed in part |
| [S1](bugs/fixed/S1-displaced-sender-floods.md) | A displaced sender floods its successor's hop for 60 s | fixed |
| [S2](bugs/fixed/S2-woken-sender-and-standby-both-fail.md) | A sender that wakes and its standby both fail to deliver | fixed |
| [S3](bugs/fixed/S3-longer-route-taken-for-a-queue.md) | A longer route is taken for a queue | fixed |
| [S4](bugs/fixed/S4-capacity-regrows-slowly.md) | After a short fall of the rate, the capacity hardly grows | fixed |
| [S5](bugs/fixed/S5-idle-direct-restart.md) | An idle direct connection needs over 600 ms after a restart | fixed |
| [S6](bugs/fixed/S6-burst-delays-a-restart.md) | One burst of 20 packets makes a restart take 0.7 s | fixed |
| [S7](bugs/open/S7-short-queue-is-never-seen.md) | A queue of 3 ms is never seen if the configured rate is too high | fixed in part |
| [S8](bugs/open/S8-late-reports-on-a-slow-last-path.md) | Losses are reported late on a last path that is too slow | fixed in part |
| [S9](bugs/open/S9-late-reports-on-a-thin-path.md) | Losses are reported late on a last path of under 0.25 Mbit/s | fixed in part |
| [S10](bugs/open/S10-urgent-stream-beside-others.md) | An urgent stream has 99.1 to 99.9% beside others | fixed in part |
| [S11](bugs/open/S11-more-misses-after-healing.md) | A few more misses in the second after healing | fixed in part |
| [S12](bugs/fixed/S12-faults-of-the-swarms-checker.md) | The swarm's checker fails runs that keep the promises, and its excuses hide bugs | fixed |
| [S13](bugs/open/S13-false-backlog-delays-a-failover.md) | A short false backlog can delay the notice of a cut | open |
| [S14](bugs/fixed/S14-takeover-in-a-held-hop.md) | A receiver that takes over while its only hop is held can resume late | fixed |
| [S15](bugs/open/S15-no-rate-beside-bulk.md) | With no `rate`, a bulk stream hurts the commands, and losses are reported late | fixed in part |
| [S16](bugs/fixed/S16-repairs-after-a-short-outage.md) | After a short outage, the repairs of an urgent stream stall the others | fixed |
| [S17](bugs/fixed/S17-budget-after-a-full-queue.md) | Under a budget, a stream stays on poor paths after a full queue on its best one | fixed |
| [S18](bugs/fixed/S18-short-queue-blames-a-relay.md) | A short queue makes `stream_dropped` blame an honest relay | fixed |
| [S19](bugs/open/S19-pause-taken-for-fades.md) | After a receiver's pause, short bursts of loss are taken for long fades | fixed in part |
| [S20](bugs/fixed/S20-console-at-a-new-port-is-not-heard.md) | A console that has moved to a new port is not heard by its relay | fixed |
| [S21](bugs/open/S21-predicted-queue-hides-a-new-receiver.md) | A predicted queue keeps a sender from finding a new receiver | fixed in part |
| [S22](bugs/fixed/S22-burst-while-a-restart-is-refused.md) | A burst of 20 makes a quick restart take 0.7 s | fixed |
| [S23](bugs/open/S23-burst-after-a-long-outage.md) | After a long outage, a burst of 20 delays the return by 1.2 s | open |
| [S24](bugs/fixed/S24-gap-repairs-of-mixed-sizes.md) | An urgent stream's repairs for a gap starve the video | fixed |
| [S25](bugs/open/S25-no-rate-slows-a-restart.md) | With no rate, a receiver that was dead for a second resumes slowly | open |
| [K1](bugs/open/K1-slow-stream-misses-in-bursts.md) | A stream of under 600 messages a second misses 0.1 to 0.27% | fixed in part |
| [K2](bugs/fixed/K2-dropping-relay-worse-than-its-cut.md) | On two paths, a relay that drops data is worse than its cut | fixed |
| [K3](bugs/fixed/K3-relay-drops-one-light-stream.md) | A relay that drops one light stream is worse than its cut | fixed |
| [K4](bugs/fixed/K4-light-low-priority-stream-misses.md) | A light stream of low priority misses up to 2.3% after a cut | fixed |
| [K5](bugs/open/K5-transfer-costs-video.md) | A transfer of the same priority costs video 0.9% after a cut | fixed in part |
| [K6](bugs/fixed/K6-fast-stream-with-a-long-deadline.md) | A fast stream with a long deadline misses 0.8% after a cut | fixed |
| [K7](bugs/fixed/K7-clean-second-path-gets-part-of-a-copy.md) | A clean second path gets only part of a copy | fixed |
| [K8](bugs/open/K8-tcp-in-the-5g-queue.md) | With TCP in the 5G queue, copies do better | open |
| [K9](bugs/open/K9-networks-where-copies-do-better.md) | On some networks copies do better | open |
| [K10](bugs/open/K10-video-misses-in-fades-of-15-ms.md) | The main case misses 0.13 to 0.17% in fades of 15 and 20 ms | fixed in part |
| [K11](bugs/fixed/K11-silent-stream-costs-the-video.md) | A silent stream with a short deadline costs the video 0.3% | fixed |
| [K12](bugs/open/K12-dropping-relay-under-a-budget.md) | Under a budget, a relay that drops data is worse than its cut | fixed in part |
| [K13](bugs/open/K13-brief-loss-under-a-budget.md) | Under a budget, a brief loss on the best path costs messages for 10 s | fixed in part |
| [F1](bugs/fixed/F1-x264-test-races-the-next-shower.md) | The GStreamer test raced the example's next shower | fixed |
| [F2](bugs/fixed/F2-short-stall-makes-a-relay-refuse.md) | A stall of 30 ms made a relay refuse honest connections | fixed |
| [F3](bugs/fixed/F3-low-rate-is-tried-again-quickly.md) | On a slow path, a rate that had failed twice was approached quickly | fixed |
| [F4](bugs/fixed/F4-ecn-test-marks-nothing.md) | The test of ECN through a relay marked nothing | fixed |
| [F5](bugs/fixed/F5-safety-rules-with-no-test.md) | Nine safety rules could be removed, and no test noticed | fixed |
| [F6](bugs/fixed/F6-tests-share-ports-without-root.md) | Without root, tests shared fixed ports, and some skips could not be seen | fixed |
| [F7](bugs/fixed/F7-idle-test-counts-real-datagrams.md) | The test of an idle connection failed when the machine stalled | fixed |
| [F8](bugs/fixed/F8-tunnel-test-waits-for-no-drop.md) | The test of a tunnel's drops waits for drops that never come | fixed |
| [U1](bugs/limits/U1-long-fades.md) | No sender keeps the 99.9% in fades of over 60 ms | open |
| [U2](bugs/limits/U2-shared-fades-or-one-radio.md) | No sender keeps the 99.9% in shared fades of over 9 ms | open |
| [U3](bugs/open/U3-long-cut-with-no-claim.md) | With no claim about delays, a long cut breaks the 99.9% | open |
| [U4](bugs/limits/U4-no-report-while-all-stands-still.md) | No loss is reported in time while every path, or the receiver, stands still | open |
