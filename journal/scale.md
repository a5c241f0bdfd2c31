# The way up to 4,000 cranes

The figures are in [`docs/scale.md`](../docs/scale.md). The whole port has run at full size across machines. It was safe, and it missed the 99.9%.

## The whole port, at 03499c7

The order was: 400 cranes on 20 machines as a rehearsal; then, on 208 others, the bare network, 4,000 cranes, 2,000 with shared pools, and 4,000 with more faults.
Each ran once. [`lab-bundles.md`](lab-bundles.md) has the earlier rehearsals.

### Why 4,000 failed

**A wrong guess:** from the rehearsals we expected about 0.1% at any size, caused by each machine's freeze every 120 s. It was 1.70%. The large set of machines was
much worse than the small ones. With no transport running, 94 of 208 had over 5% of their processor time stolen. We had planned to leave out all such machines, and had six spares.

The misses follow the stolen time. Here each crane is placed by the worse of its two ends' machines:

| stolen | under 2% | 2 to 5% | 5 to 10% | 10 to 20% | over 20% |
| --- | --- | --- | --- | --- | --- |
| cranes | 204 | 710 | 1,531 | 1,320 | 235 |
| missed | 0.23% | 0.24% | 0.34% | 2.0% | 14% |

Two machines lost 47 and 49% of their time, and their 40 cranes had 27% of all the misses. No machine was over 65% busy by its own count, and the network lost almost no bundles.
**But even the cranes on the best machines missed the 99.9%**, so choosing better among these machines would not have made a pass.

Here each second of each crane is placed by the longest stall of those two machines:

| stall, ms | up to 10 | 10 to 20 | 20 to 40 | 40 to 100 | over 100 |
| --- | --- | --- | --- | --- | --- |
| seconds | 134,087 | 74,373 | 21,039 | 10,017 | 879 |
| missed | 0.036% | 0.42% | 5.8% | 23% | 21% |

**This does not clear Hawser.** A second whose longest stall was 40 to 100 ms lost 230 ms of messages. The records keep only the longest stall of each second, so they cannot tell many stalls from a slow recovery
after one. The emulated links' queues dropped 384,000 datagrams, probably in the bursts after stalls. Endpoints also raised 52 `overloaded` alarms, and
an overloaded endpoint pauses streams. At this commit it could be too slow to resume them. What each of these cost is not known. Our own load may also have caused some of the stolen time,
if the virtual machines shared physical ones.

### Why 2,000 failed even without the stalls

It missed 0.136% in the seconds with no stall, over eight times what 4,000 did. The cause is not proved. There are two leads:

- The 11 crane machines that raised `overloaded` had 26% of all the misses. The busiest receiver used 0.95 cores, against 0.65 in the other layout.
- The receivers sent 1.32 datagrams for each message, against 0.13, and each message cost them 20.3 µs, against 13.7. The next section explains the datagrams.

The misses were also higher late in the run, after the cut, which fits both.

### A crane with a dead link calls the whole pool

An end connects to relays in their order until two are usable, and it keeps trying the unusable ones before those. When its own link is cut, none is usable. So it walks through the
whole pool, and then sends an Initial to every relay at every tick, for as long as the link is down. Small pools had hidden this.
Since these runs, it calls all but the first four only every 400 ms.

We reproduced it on one machine, with two cranes at 200 messages a second, for 30 s, with the fibre cut after 1 s:

| relays in the pool | 2 | 32 | 100 |
| --- | --- | --- | --- |
| datagrams a second from each crane | 300 | 1,600 | 3,400 |

With the scenario's pools of 32, the port would send about 6 million Initials a second into a cut fibre, and they would reach the relays when it came back. That return was not tried.
**This is not fixed.** The relays after the first few need a back-off, which must not slow the return to the first ones.

## Not tried

Machines with cores of their own, which a pass needs; groups of 32, and so full trunks, across machines; pools of 32, with a full-size machine's worth of cranes on one machine;
losing a relay that carries more than a few dozen cranes; a fibre that comes back; `max_connections` at this scale; and anything longer than a minute.

## Why nothing coordinates

*The details and figures of this section are those of 0.1. Connections now choose their relays [in groups](trunks.md).*

A coordinator would have four jobs. Each is done by those that it concerns, from what they already know.

- **Placing a stream.** Both ends sort the pool by a hash of the stream's id and each relay's name, and so agree without asking. Adding or removing
  a relay moves only the streams for which it comes first.
- **Failing over.** Each end stays joined to a spare, and the sender leaves a relay that has been silent for 130 ms. A dead relay's streams
  have different second choices, so they spread over the pool. No coordinator could notice sooner than the stream itself does.
- **Balancing.** A full relay refuses, and the stream tries the next. Short of that, the spread is the hash's. With 4,000 streams on 17 relays the
  fullest carried 7 to 16% more than the median; with 400, 23 to 29% more.
- **Admitting.** An end carries a pass that a relay checks with the pool's secret, so a relay has no list of cranes and nothing to recover after a crash.

So a stream's work does not depend on how many others there are. 4,000 cost 7% less for each crane than 400 did, and when a third of them
restarted together, on an overloaded network, the last was back in 0.89 s. No coordinator was built to compare. The price is that pools are
only as even as the hash and the limits make them, and that a centre's machine is replaced by an operator.

## The runs of 0.1

The scenario is [`kestrel.toml`](../scenarios/scale/kestrel.toml), in [the lab](../docs/lab.md#on-many-machines): 60 s, the fibre cut for
every crane at 20 s, and a 5G relay dead from 40 to 50 s. Consoles were in three centres, with relays and cranes on other machines, so
every packet crossed the real network twice. Pools were smaller than the scenario's 32, with one relay on each machine.

The machines were virtual, with 4 cores and an MTU of 1,500. Their network ran through tunnels that used the same cores. Processors
differ by up to a factor of two between machines. **Each column is one run**, at 4889613 unless marked. Nothing is taken off for the
network's stalls or for stolen processor time. A probe is *stalled* if it is 5 ms slower than its pair's lowest RTT. Probes do not pass
through Hawser. With next to no traffic, none was lost and 0.12% stalled, the worst for 502 ms.

### Full size, across machines

| cranes | 40, at a898407 | 40 | 200 | 400 | 400, more faults |
| --- | --- | --- | --- | --- | --- |
| verdict | pass | **fail** | pass | **fail** | **fail** |
| machines: centre, relay, crane | 9, 9, 9 | 9, 9, 9 | 24, 27, 24 | 45, 51, 45 | 45, 51, 45 |
| missed, in all | 0.021% | 0.151% | 0.042% | 0.207% | 0.094% |
| missed from 20 to 39 s, just after the cut | 0.014% | 0.158% | 0.035% | 0.088% | 0.125% |
| worst crane | 0.12% | 1.36% | 0.25% | 3.45% | 1.45% |
| cranes below 99.9% | 1 | 5 | 24 | 96 | 126 |
| longest gap, ms | 50 | 260 | 60 | 762 | 1,227 (the restart) |
| p50, p99.9, ms | 28.9, 52.5 | 29.1, 52.4 | 30.8, 52.9 | 31.0, 54.3 | 31.2, 54.3 |
| wire ratio | 2.83 | 2.86 | 2.86 | 2.86 | 2.85 |
| cores: senders, relays, receivers | 1.7, 1.7, 1.4 | 1.8, 1.7, 1.6 | 7.2, 6.7, 5.9 | 16.2, 12.6, 14.0 | 16.3, 11.8, 13.8 |
| cores for each crane | 0.118 | 0.129 | 0.099 | 0.107 | 0.105 |
| MiB: senders, relays, receivers | 86, 75, 88 | 94, 82, 98 | 290, 259, 312 | 580, 514, 627 | 575, 494, 630 |
| fibre relays, least to most, 1,000 datagrams/s | 9–13 | 8–11 | 11–22 | 13–23 | 13–23 |
| 5G relays | 28–46 | 27–54 | 35–76 | 43–82 | 46–85 |
| microwave relays | 21–29 | 23–28 | 22–53 | 30–56 | 30–58 |
| probes lost, stalled | 0, 0.17% | 3.9%, 0.22% | 0.24%, 1.1% | 0, 3.2% | 0.002%, 3.2% |
| slowest probe, ms (over 1,000 is lost) | 255 | 994 | 993 | 455 | 1,000 |
| most stolen from a machine | 0.9% | 1.6% | 2.4% | 28% | 31% |
| judge's clock error, ms | 0.6 | 0.6; one clock unknown | 8.1 | 1.5 | 1.2 |

- **The second run of 40** had a crane's machine that was cut off from part of the network, its own centre included, so its judge never learnt that
  clock. The run of 200 was on the same network, and there lateness of under 8.1 ms could have gone unseen on the worst pair.
- **At 400** the median crane missed 0.025%. Most misses were on three crane machines, in two spells of under a second that struck all
  three together. Their own probes took up to 440 ms in that run, so the network is the likely cause, but probes are not recorded by the
  second. The run also failed because 6,132 losses were reported over 100 ms after their deadline, 5,817 of them on those three.
- **More faults:** on top of the scenario's, a 5G relay's machine was destroyed at 40 s, a microwave relay's was paused from 46 to 50 s, and
  one centre's senders were killed at 54 s and started a second later. All were back in 257 ms. The run failed on its worst crane, whose machine
  had 31% of its time stolen. **It does not show the 99.9% for cranes that kept two paths**: it missed 0.125% while the cut was the only
  fault. Two relays left no record, so their cores are not counted. The same faults with 54 cranes on 27 machines, at a898407, passed
  with 0.024% missed and a restart of 217 ms.

#### What the network carried

Runs of 16 s on 27 machines at a898407, with the cut at 8 s. No machine was over 70% busy.

| cranes | 18 | 72 | 108 | 153 | 216 |
| --- | --- | --- | --- | --- | --- |
| probes stalled | 0.08% | 0.24% | 2.6% | 15% | 40% |
| missed | 0.006% | 0.037% | 0.32% | 5.6% | 29% |

That is eight cranes for each three machines, so the port would have needed 1,500. We could get 150.

### All 4,000

| | 400, small | 4,000, small | 4,000, small, more faults | 4,000, fewer still | 4,000, full size, in groups | 4,000, full size, simulated |
| --- | --- | --- | --- | --- | --- | --- |
| verdict | **fail** | **fail** | **fail** | **fail** | 248 of 250 pass | pass |
| messages a second, bytes | 100, 200 | 100, 200 | 100, 200 | 40, 200 | 2,000, 1,200 | 2,000, 1,200 |
| machines | 6, 6, 6 | 45, 51, 45 | 45, 51, 45 | 45, 48, 45 | 125, twice | |
| missed | 0.107% | 1.55% | 2.29% | 0.277% | 0.021% | 0.0024% |
| missed in the simulator, same traffic | 0.080% | 0.081% | | 0.106% | | |
| worst crane | 0.45% | 19.9% | 23.5% | 2.5% | 0.65% | 0.14% |
| cranes below 99.9% | 195 | 3,838 | 3,893 | 2,258 | 198 | |
| longest gap, ms | 145 | 1,900 | 1,858 | 292 | 241 | 53 |
| p50, p99.9, ms | 28.7, 50.8 | 33.3, 54.3 | 33.8, 54.3 | 32.6, 53.9 | 28.9, 52.1 (median group) | 27.3, 49.3 |
| wire ratio | 8.7 | 8.9 | 8.9 | 14.8 | 2.84 | 2.83 |
| cores: senders, relays, receivers | 2.9, 2.6, 2.4 | 25, 22, 26 | 26, 21, 26 | 23, 18, 24 | 108, 165, 91 | |
| cores for each crane | 0.0197 | 0.0183 | 0.0183 | 0.0164 | 0.091 | |
| MiB: senders, relays, receivers | 102, 58, 77 | 1,153, 551, 950 | 1,128, 542, 952 | 1,012, 518, 846 | 3,791, 13,661, 4,158 | |
| 5G relays, least to most, 1,000 datagrams/s | 41–58 | 35–64 | 26–74 | 17–51 | 16–27 | |
| probes lost, stalled | 0.002%, 0.6% | 0, 46% | 0, 46% | 0, 32% | no network | |
| most stolen from a machine | 12% | 18% | 6% | 4% | 6% | |
| judge's clock error, ms | 0.7 | 2.4 | 2.2 | 1.8 | none | |

- **Small packets** still overloaded the network: a third to a half of the probes stalled. These runs show that 4,000 streams come up, share
  their pools, fail over and restart safely. They do not show the 99.9%. Slow streams are also harder in themselves, since a burst of 20 *packets*
  outlasts their deadline. *Fewer still* ran for 30 s, with only the cut, at 8 s; its simulation had 1,000 cranes.
- **The cost for each crane** is within the 25% asked: 4,000 cost 7% less than 400 with the same traffic. Its machines held 89 cranes each
  against 67, which makes a packet a little cheaper.
- **The groups** each had a machine's loopback, 16 cranes, a seed of their own and pools of two. They ran in two waves of 2,000 cranes, and
  the figures are sums: 480 million messages, but never 8 million a second at once, and no pool shared between groups. The relay that dies holds
  half of its group. Just after the cut they missed 0.007%. The two that failed missed 0.41% and 0.11%, with their emulators up to 108 and 31 ms late.
- **The simulator** ran the scenario as written, pools of 32 and all, at f405432. It has no processors or sockets to run short of.

## What broke in 0.1

**The network, first.** On 27 machines the misses followed the stalled probes, from 0.04% at 72 cranes to 29% at 216, with cores to spare. At 153 and
216 the judge also found losses reported over 100 ms late "though a path worked". It knows only the emulated paths, and probes were taking a second.
The check was left as strict as it was, and those runs count as failed.

**Getting machines.** The plan was 255, with the scenario's 32 relays in each pool. They were not to be had. Of the 150 that were, eight had
broken links and were left out, after one had spoiled a run of 40. That left 400 cranes at 8.9 for each crane's machine, just over the 8 that had passed.

**400 failed**, and was not run again. The first guess was stolen time, since one machine lost 28%. That was wrong: leaving out the machines that
lost over 5% leaves the misses at 0.21%. Three crane machines lost nearly everything at 42.1 s and again at 54.3 s, for under a second, all together.
They share no process but the pools, which the other cranes used unharmed; their emulators kept time; and their probes, which bypass the transport, were slow to many peers.
That points at the network. It is not proved, because the lab keeps only each pair's slowest probe and not its time. It should keep both.

**Small packets are not a small load.** We expected a twentieth of the messages to be about a twentieth of the datagrams. At 100 messages a second a
stream still sent its relays about 630 datagrams a second, a ninth of a full crane's, and at 40 about 510. Heartbeats, reports and the repairs that
a slow stream needs set a floor. So 4,000 slow streams overloaded the network as 400 full ones had not, and going from 100 to 40 saved only 11% of the
processor time. That floor is the thing to lower if a port has many quiet streams.

**The lab made a path too quick.** One run of 24 cranes raised twelve `min_delay_contradicted` alarms. The lab takes 40% of the quickest round trip out of
each hop, and did so from the very first probe, which may be slow. It now waits for sixteen. That was inferred and not reproduced, and one alarm came
in the nine runs since, so it may not be the whole cause.

**96 relay processes on four cores** put the emulator up to 97 ms behind, and two of three trials of a group failed. The groups were given pools of two.
