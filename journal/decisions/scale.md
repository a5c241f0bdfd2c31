# The way up to 4,000 cranes

The figures are in [`docs/scale.md`](../runs/whole-port-to-0.2.md). The whole port has run at full size across machines, at 03499c7. It was safe, and it missed the 99.9%.

## Looking for a step that passes

**The problem.** No step had passed at 03499c7, not even 400. A run of 4,000 takes over 200 machines, so we decided to run it again only after 400 had passed. It did not quite, and 4,000 was not run again.

Every run is listed, in order, and none was repeated. A *pair's rate* is the most that one machine sends to one other, on average. Only one run passed.

| cranes, machines, seconds | layout and change | pair's rate, Mbit/s | missed | worst crane | without stalls | median machine: busy, stolen |
| --- | --- | --- | --- | --- | --- | --- |
| *a8cb20f with the relay's changes* | | | | | | |
| 400, 16, 30 | once, groups of 1 | 77 | 1.04% | 18% | 0.035% | 65%, 0.6% |
| 400, 16, 30 | groups of 5 | 230 | 0.87% | 10% | 0.39% | 53%, 0.4% |
| 400, 16, 30 | the same, with idle cores kept spinning | 230 | 2.13% | 24% | | 93%, 7.2% |
| 400, 16, 25 | the same, real-time priority and no spinning | 230 | 3.37% | 18% | 0.014% | 58%, 1.3% |
| 320, 16, 25 | groups of 2 | 92 | 0.057% | 1.25% | 0.004% | 54%, 0.9% |
| 320, 16, 25 | the same, real-time priority | 92 | 2.14% | 19% | 0.004% | 53%, 0.8% |
| 256, 16, 25 | groups of 4 | 185 | 0.030% | 1.10% | 0.003% | 41%, 0.4% |
| *b695ab2 with the relay's changes* | | | | | | |
| 400, 20, 60 | groups of 1 | 46 | 1.97% | 33% | 0.022% | 62%, 4.8% |
| 400, 22, 60 | the same, with every fault | 46 | 0.72% | 11% | 0.017% | 61%, 3.6% |
| *just before f9bbffd* | | | | | | |
| 800, 40, 15 | groups of 1 | 46 | 4.18% | 78% | 0 | 63%, 6.8% |
| 800, 40, 15 | groups of 2 | 92 | 1.16% | 19% | 0.007% | 59%, 7.1% |
| 800, 40, 15 | groups of 4 | 185 | 0.69% | 11% | 0.003% | 54%, 7.0% |
| *f9bbffd* | | | | | | |
| 400, 25, 60 | groups of 2, the best machines | 92 | 0.071% | 0.9995% | 0.010% | 49%, 6.1% |
| 400, 20, 60 | groups of 4, the best machines | 185 | 0.21% | 1.3% | 0.025% | 53%, 5.3% |
| 400, 34, 60 | groups of 1 | 46 | 0.046% | 1.02% | 0.009% | 45%, 5.7% |
| 400, 28, 60 | the same, without the machines that stalled in that | 46 | 0.18% | 4.0% | 0.011% | 50%, 5.2% |
| 200, 28, 60 | **twice, groups of 1: a pass** | about 60 | 0.062% | 0.37% | 0.014% | 29%, 2.7% |
| 1,008, 72, 10 | once, to rank the machines | 46 | 0.27% | 6.8% | 0 | 52%, 9.8% |
| 400, 56, 60 | twice, the best machines for the ends | about 30 | 0.026% | 0.39% | 0.011% | 32%, 4.1% |
| 1,008, 65, 60 | once, groups of 2, with every fault | 92 | 0.42% | 8.7% | 0.015% | 50%, 8.7% |

- **One cause was Hawser's.** In the first two runs, ends paused streams although their threads were under half busy. They had only waited for a core. Since b74f17f a quick pause needs a full thread,
  and the runs at f9bbffd raised no `overloaded` alarm.
- **Stolen time is the largest cause now.** A machine that loses 35 to 45% for some seconds misses up to two thirds of its cranes' messages in them. Such a machine can have shown no stolen time under the bare network's lighter load, and
  the bad ones change within minutes. The more machines we loaded, the more was stolen, so they probably share physical ones. Choosing among them helps little, and a run of 4,000 has few to spare.
- **Larger groups cost less and stall the network more.** The test network's tunnels are TCP with BBR. Busy pairs stall for 100 to 190 ms now and then. That fits BBR's probe of the RTT, which allows four segments in flight for 200 ms, but it is not proved.
- **A stall of the network for over 160 ms fails a run**, even if the shares hold. The checker knows only the emulated paths, so it takes them for working, and demands the loss reports in time. We left it as strict as it was.
- **Crossing twice is the easier test.** Where a packet crosses once, a crane's three paths share one pair of machines. Where it crosses twice they need not. But a crane takes the same place in each pool whose relays have the same names,
  so at 03499c7 its three relays were on one machine. `scripts/lab-host` now starts each pool at another host. **A port that puts relays of several paths on one machine must take the same care.**
- **Two wrong guesses.** Cores that never sleep should be quicker to run a thread, but the machines then had 5 to 7% stolen. Real-time priority for the lab and the transport delayed the network's own tunnels, to a p99 of 65 to 98 ms.

## The whole port, at 03499c7

The order was: 400 cranes on 20 machines as a rehearsal; then, on 208 others, the bare network, 4,000 cranes, 2,000 with shared pools, and 4,000 with more faults.
Each ran once. [`lab-bundles.md`](lab-bundles.md) has the earlier rehearsals.

### Results at 03499c7

**Each column is one run**, at 03499c7, and none was repeated.

| cranes | 400 | 4,000 | 2,000, shared pools | 4,000, more faults |
| --- | --- | --- | --- | --- |
| each packet crosses the real network | once | once | twice | once |
| machines | 20 | 200 | 100 for ends, 100 for relays | 202 |
| verdict | **fail** | **fail** | **fail** | **fail** |
| breaches of safety | 0 | 0 | 0 | 0 |
| missed, in all | 0.288% | 1.70% | 1.16% | 1.09% |
| median crane, worst crane | 0.08%, 4.0% | 0.34%, 63% | 0.40%, 24% | 0.21%, 29% |
| cranes below 99.9% | 188 | 3,228 | 1,726 | 2,694 |
| losses reported over 100 ms late | 6,196 | 168,607 | 22,526 | 53,604 |
| longest gap, ms | 519 | 1,347 | 939 | 1,822 (with the restart) |
| p50, p99.9, ms | 29.7, 54.1 | 30.4, 56.4 | 31.0, 55.7 | 30.3, 56.3 |
| wire ratio | 2.97 | 2.92 | 2.96 | 2.93 |
| missed when a host stalled | 1.76% | 3.80% | 2.91% | 2.33% |
| missed when only the network did | 0.118% | 0.079% | 0.305% | 0.086% |
| **missed without the stalled seconds** | 0.0064% | 0.016% | **0.136%** | 0.016% |
| worst crane without them | 0.17% | 2.0% | 9.8% | 1.1% |
| the cranes' seconds that this leaves out | 4,964 (21%) | 149,332 (62%) | 72,935 (61%) | 138,703 (58%) |
| cores: senders, relays, receivers | 12.9, 11.7, 10.9 | 128, 108, 110 | 70, 49, 81 | 132, 110, 109 |
| cores for each crane | 0.089 | 0.086 | 0.100 | 0.088 |
| MiB: senders, relays, receivers | 487, 1,509, 555 | 4,847, 14,797, 5,929 | 3,349, 3,980, 4,534 | 5,551, 14,611, 5,681 |
| relays on each path | 40 | 400 | 100 | 400 |
| fibre relays, least to most, 1,000 datagrams/s | 4–11 | 3–11 | 10–21 | 4–11 |
| 5G relays | 12–35 | 11–37 | 33–66 | 8–40 |
| microwave relays | 10–29 | 8–33 | 23–57 | 9–30 |
| processor time stolen: median machine, worst | 2.8%, 13% | 5.2%, 49% | 4.2%, 48% | 3.8%, 30% |
| checker's clock error, ms | 2.0 | 4.0 | 3.5 | 3.0 |

A second is stalled for a crane if one of its hosts, or the network between them, stopped for over 10 ms. In each large run, every second was stalled for some crane.

#### Faults at full load

Every run cut the fibre for all cranes at 20 s, and killed a 5G relay from 40 to 50 s. The last column had these as well:

| at | fault | result |
| --- | --- | --- |
| 29 s | a machine with one 5G relay was destroyed | no breach. Its processor time is not counted |
| 35 s | 100 cranes were handed to new senders with a higher generation, on the same machines | the last moved in 310 ms |
| 45 s | a machine with one microwave relay was paused for 4 s | no breach |
| 54 s | the senders of one centre of three were killed, and started a second later | the last was back 873 ms after that; 2 s is allowed |

**The 99.9% did not hold for the cranes that kept two paths.** Those 3,963 cranes missed 1.10%. The column's shares leave out 3.5 million messages around the centre's
restart, as the scenario's rules do. With them, 1.76% missed. The three relay faults were light, since together they took a relay from at most 37 cranes.

A relay with over 1,000 connections was not part of these runs. On one overloaded machine, at 6e78c1c, it carried them all again 2.0 to 2.5 s after its restart, where 1 s is the aim.

#### How it was run

The scenario is [`kestrel-trunked.toml`](../../scenarios/scale/kestrel-trunked.toml), for 60 s, in [the lab's two layouts](../../crates/hawser-lab/README.md#a-whole-port), with
`--group-size 1 --pps-per-thread 20000`. Each machine for ends held 20 consoles and 20 cranes, with two threads for each role. About 185 Gbit/s crossed the real network in each large run.

- **These runs do not show what trunks save.** With groups of one, a trunk holds one connection. A group of 32 would put 0.9 Gbit/s between one pair of machines, and this network stalls at far less.
- **The pools are not the scenario's 32.** Where a packet crosses once, each 20 cranes have two relays for each path, on their own machine. Only the run of 2,000 shares its pools.
- **The machines were virtual**, with 8 cores, and their processors differ by up to a factor of two. Their network runs through tunnels that use the same cores.
  The lab's own proxies and load took another 276 cores at 4,000.
- **Six of 208 machines were left out** of the large runs, after the measurement below and before any run. One lost bundles, and five had 31 to 39% of their time stolen.
  Many others had over 20% stolen, but there were no more spares. None was left out of the run of 400, and no machine's results were left out afterwards.

This is the bare network, with no transport running (`hawser lab bare`). Each machine sent 950 Mbit/s to 15 others, as its cranes would.

| median machine, worst machine | 20 machines, 10 s | 208 machines, 6 s |
| --- | --- | --- |
| bundles lost | none | none, 0.12% (on one machine) |
| delay above the least, p99, ms | 4.4, 13 | 11, 279 |
| the same, p99.9 | 16, 41 | 27, 328 |
| processor time stolen | 2%, 18% | 4%, 39% |
| machines with over 5% stolen | 5 | 94 |
| machines that stalled for over 10 ms | 2 | 28 |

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

## Not tried

4,000 or 2,000 cranes after 03499c7; machines with cores of their own, which a pass needs; groups of 32, and so full trunks, across machines; pools of 32, with a full-size machine's worth of cranes on one machine;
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

The scenario is [`kestrel.toml`](../../scenarios/scale/kestrel.toml), in [the lab](../../crates/hawser-lab/README.md#on-many-machines): 60 s, the fibre cut for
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
