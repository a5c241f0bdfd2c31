# The journal

One file for each decision: the problem, what was tried and its numbers, what was chosen, and what we got wrong. *The brief* is the
customer's request and our first design notes, which are not in this repository; [`docs/architecture.md`](../docs/architecture.md) has what came of them.
Figures are of the commit that each entry names, or of the time that it was written. [`docs/performance.md`](../docs/performance.md) has the latest.

| entry | decision |
| --- | --- |
| [baseline](baseline.md) | The textbook scheme, whole, and its figures: what the rest is measured against. |
| [code-variants](code-variants.md) | A systematic window that closes on the deadline, and relays that forward first. |
| [delay-asymmetry](delay-asymmetry.md) | A window for each path. One for all misses forty times as much. |
| [decode-and-recode-cost](decode-and-recode-cost.md) | Eliminate on coefficients, over missing symbols only. |
| [relay-crash](relay-crash.md) | Every coded datagram is a whole, true equation, so a stale one is only useless. |
| [layers-and-keys](layers-and-keys.md) | Three tags on a datagram, and nothing on disk but configuration. |
| [lying-relays](lying-relays.md) | Keep the sender's repairs in reserve, and shut out only a relay that is proved to lie. |
| [outsiders](outsiders.md) | What floods, replays, rivals and bad clocks can do, and what broke. |
| [isolation](isolation.md) | A work budget and a time slice for each stream, and a new send buffer when dead cranes fill one. |
| [swarm](swarm.md) | Random scenarios: what they found, the planted bugs, endurance, and what the stricter swarm demands. |
| [processor-time](processor-time.md) | A simulated thread's clock runs ahead by the cost of its work. It catches the fair queue's livelock. |
| [relay-overload](relay-overload.md) | A full relay carries a share of its connections, and the others stop sending to it. |
| [overload](overload.md) | A full thread pauses streams at their sender, the lowest priority first. |
| [fuzzing](fuzzing.md) | Fuzz with real keys, so as to reach past authentication. |
| [independent-check](independent-check.md) | The promises, checked from the outside by someone else. |
| [test-isolation](test-isolation.md) | "Wrong bytes" were another test's. Each test has its own namespace, ports and messages. |
| [repair-shape](repair-shape.md) | Repairs of two or three symbols far apart in time beat dense ones in fades. |
| [what-goes-where](what-goes-where.md) | Loads, then layers; when dense is better after all; sender or relay; packing. |
| [redundancy-that-sets-itself](redundancy-that-sets-itself.md) | Forecast from the losses, not steer by the misses; budgets; `lean`. |
| [special-cases](special-cases.md) | What each of the sender's special cases is worth. Two are removed. |
| [bugs-of-0.1](bugs-of-0.1.md) | The protocol bugs that were reported against 0.1, and the rule that replaced each. |
| [congestion-control](congestion-control.md) | A standing queue is the only signal. One limit for all data, and a quicker one for repairs. |
| [worse-than-copies](worse-than-copies.md) | Repairs go only a little beyond a proven rate, and back off for long. What helps on radios that stall. |
| [urgency](urgency.md) | Each deadline judges a path for itself, and the queue follows the most urgent stream. Not every delay is a queue. |
| [connection](connection.md) | One symmetric connection, a code for each stream, and an announced idle interval. |
| [idle-streams](idle-streams.md) | A poll visits only live streams, and the receiver's tally lets a silent one stop marking. |
| [target-rate](target-rate.md) | The rate that survives a cut, held to what a congested path was seen to carry. |
| [wake-ups](wake-ups.md) | A busy worker takes turns, and the ingress does not coalesce. |
| [endpoint-speed](endpoint-speed.md) | Where a crane's processor time goes, and what reduced it. |
| [relay-speed](relay-speed.md) | The same for a relay. |
| [lab-across-machines](lab-across-machines.md) | Judge each stream where it ends. |
| [lab-bundles](lab-bundles.md) | Carry emulated links in bundles, inside their own delay. What the test network does. |
| [recorded-links](recorded-links.md) | The links own a shared bottleneck, so the simulator and the lab play recordings alike. |
| [scale](scale.md) | Why nothing coordinates, and what broke on the way to 4,000 cranes. |
| [fleet-keys](fleet-keys.md) | A fleet's keys are derived, not stored. |
| [clock-claims](clock-claims.md) | `init` writes the one claim that the ends can verify. |
| [settings-by-peer](settings-by-peer.md) | A stream is named by its peer, builders share the file's checks, and an idle worker still polls. |
| [library](library.md) | One adapter for each worker, events that stay with their stream, and C structures that can grow. Unordered, steady and two-way delivery. |
| [reloading](reloading.md) | A reload compares settings, and a failed look-up is an outage. |
| [modems](modems.md) | The sockets mend themselves below the protocol, and the kernel is asked what is wrong. |
| [tunnel](tunnel.md) | One device for all peers, a stream for each class, and the peers' addresses as in WireGuard. |
| [arm64](arm64.md) | What has run on ARM64, and what a processor without AES instructions would cost. |
| [watching](watching.md) | Metrics that stay bounded and off the packet path. |
| [endpoint](endpoint.md) | The runtime and the simulator drive one scheduler, which asks its driver for the time. |
| [trunks](trunks.md) | 32 consecutive connections share a hop, in packed datagrams. Tags cover less. |
| [relay-repairs](relay-repairs.md) | The relay makes the sparse repairs, and the sender leaves out only those that arrive. |
| [version-3-attack](version-3-attack.md) | An attack on the draft of version 3, and what was done about each finding. |
| [review-of-0.2](review-of-0.2.md) | An attack on the endpoint, trunks, overload and the controller: seven findings, and a second reading of the changed tests. |
| [handover](handover.md) | The crane decides who controls it, even with no disk, and a model checker runs the rules. |
