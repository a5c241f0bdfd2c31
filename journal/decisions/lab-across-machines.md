# Judging across machines

**The problem.** The judge wants to hear of each send before it hears of the delivery. On one machine that is a lock. At
4,000 cranes the console is on another host, a minute's traffic is 480 million messages, and hosts may exchange only test
traffic and probes. A record of every message, at even one byte each, is hundreds of megabytes to carry to the merge.

**What was chosen.** Each stream is judged where it ends, by the same judge as everywhere else. The crane's host replays
the seeded traffic for the order and sizes of the sends, and takes their times from a stamp in each payload. Records hold
only sums: 31 kB for a crane's host, 11 kB for a centre's and 1 kB for a relay's, over a 52 s run. Shipping the sends'
log, to the merge or to the crane, was weighed and not built.

A stamp is read before the send call, so a console that is descheduled in between makes an honest receiver look late.
The next stamp therefore says when that call had returned, and the judge waits one send for it. That alone would make the
lateness check empty just before a long gap, which is where a paused receiver would offend, so a stamp also carries the
stream's slowest call so far, and the judge takes the tighter of the two bounds.

On one machine the judge is still told first-hand, because that knows the times of lost messages and of kills as well.

**What failed.** The first version passed every rehearsal on loopback, where all hosts share one wall clock. With the
centre's start moved 70 ms ahead of the crane's, it charged 84 false breaches: the crane's time was clamped at its own
start before the offset was added, so the first 70 ms of deliveries all seemed to come at once. A test now covers both
signs.

**The real delay and the proxies** were both redone for 0.2. [`lab-bundles.md`](lab-bundles.md) has that.

**A wrong guess.** Threads were first sized by messages a second alone. 400 streams of 50 a second got one thread in each
proxy and ran 1.6 s late, on cores that were nearly full anyway: reports and heartbeats cost about what 600 messages a
second do. A quiet stream now counts as that.

## Destroying a centre's machine

Spares used to run on their senders' own hosts, since an application could not move. Now the spare's host has a console of its own, which plays the same seeded traffic from the start, and is refused until the takeover.
The checker changes to that host's clock at the stream's second epoch.

Whoever destroys a machine is never on time. With the planned time, a loss that is late makes the old epoch seem to outlive its kill, and an early one leaves messages missing. Both are false breaches.
The last message that came would be too kind: a transport that had stopped delivering earlier would have that time left out. So the loss is dated by the later of that message and the host's last answer to a probe.

A lost host can have no checker, so it receives no stream. A run whose cranes send video loses its centre's processes on one machine only. For that the lab makes the scenario's receivers the initiators, as a real centre is.

`scripts/lab-port-rehearsal` passed with 6 cranes on five hosts, of which two were destroyed. 0.53% missed in all, 0.007% without the 0.96 s until the spares had their cranes, and nothing stalled for over 5 ms.
With 16 cranes its three cores were full, 11% missed, and the run failed as it should: 99.97% of the messages were clean.
