# A lab for the whole port

**The problem.** 400 cranes had failed across machines, and the records could not say why. The test network's cost is mostly for each
datagram: at an MTU of 1,500, three machines carried eight cranes. And the proxies could not show a trunk, since each stream had a port of its own.

## One socket for a thread's links

The proxies of 0.1 had one socket for each stream, path and hop: 3,000 for 500 cranes, each read on a timer and each written with a call of its own.
Now a thread has two, bound to `0.0.0.0`. Every emulated address is a loopback address at one of those ports, so one `recvmmsg` and one `sendmmsg`
serve all of the thread's links. The same scheme gives a shared hop its NAT, and gives a relay one address for each end.

Two thirds of a proxy's time is in the kernel, mostly for each send on a radio hop, where the rate limit cuts every run. So the length of a turn is what
counts. A turn grows until its thread is half idle, which means that **each thread costs half a core, however many there are**. The proxies now get few threads, and turns of up to 1.25 ms.

Most of the rest is copying datagrams that have left the cache while they waited. Keeping consecutive ones in one buffer of 16 KiB saved about 9% for each datagram, in two
noisy pairs of runs. Sending from the receive buffers would save two copies, but needs a second kind of storage in the link model, and was not built.

A shared hop is one `Link`, on one thread. At 250 cranes its busiest path took 1.2 cores of a slow machine, and the emulator ran 33 to 82 ms late. Splitting the link over threads was weighed and
not built: they would offer datagrams out of time order, and the rate limit would turn that into a queue that the simulator does not have. So the lab starts
one centre process for each 128 cranes, with hops of its own, as the scenarios' format allows.

## Bundles, and where their delay goes

| option | what the transport sees | |
| --- | --- | --- |
| take a fixed part of the RTT out of the emulated delay, as 0.1 did | all of the bundling wait's variation, and every real stall | A wait of up to 4 ms would be 4 ms of jitter that the scenario does not have. Not built |
| run the link model on the receiving host | nothing, but a hop would be one link for each relay, and no longer one link | Not built |
| **each datagram carries its time, and the receiving side holds it** | the real network's least delay, and only stalls longer than the hop's own delay | chosen |

The receiving side needs the sender's clock. It takes the least of *arrival minus send* over the bundles themselves, and lets that rise by 100 ppm. That
can only err late, needs no round trip, and measures each bundle's one-way delay as a by-product. It replaced the 40% rule and its false `min_delay` alarms.

**What failed.** The first version kept a heap of single datagrams, read its socket until it was empty, and had one thread for 30 cranes. On twelve machines
that thread was 90% busy, fell 13 s behind and grew to gigabytes. 51% of the messages missed, and 129,848 that were still inside the emulator at the end counted as
breaches. Now bundles are held whole in a FIFO, a turn reads at most 32 batches, and there is a thread for each 16 cranes. Three threads on
turns of 0.5 ms then cost more than the one had (41 µs a message against 33), mostly in waking. Two on turns of 1 ms cost 22 to 26.

**A host's own relays need no bundles.** Where a crane's relays are all on its host, the far hops reach them directly. In one pair of runs with 60 cranes, the proxies took 2.31 cores in place of 2.62.

## What the test network does

Twelve virtual machines of 8 cores, MTU 60,000, at dfdf62f and 43a9b54, before trunks. Each row is one run. Its tunnels are TCP.

| `hawser lab bare`: each machine sends | to | lost | longest delay |
| --- | --- | --- | --- |
| 1,400 Mbit/s, 8 s | 11 peers | none | 18 ms |
| 1,400 Mbit/s, 8 s | 1 peer | up to 4% | 169 ms |
| 2,200 Mbit/s, 8 s | 1 peer | 15 to 80%, on 11 of 12 | 100 ms |
| 1,400 Mbit/s, 8 s | 3 peers | up to 0.03% | 36 ms |
| 1,000 Mbit/s, twice 15 s | 3 peers | about 0.25%, on 13 of 24 | 159 ms |

| `kestrel-trunked`, 30 s | Mbit/s for a pair | missed | in seconds when a host stalled | the network did | neither | share missed in those last |
| --- | --- | --- | --- | --- | --- | --- |
| `once`, 240 cranes, consoles on 3 hosts | 310 | 0.61% | 12,202 | 75,055 | 609 | 0.005% |
| `once`, 360, on 3 | 480 | 1.15% | 126,086 | 122,012 | 1,116 | 0.007% |
| `twice`, 150, 6 and 6 hosts | 200 | 0.40% | 1,762 | 33,999 | 555 | 0.007% |
| `once`, 264, on 11 | 93 | **0.033%, a pass** | 3,340 | 1,487 | 471 | 0.004% |
| `once`, 132, on 11 | 47 | 0.18% | 14,039 | 0 | 249 | 0.003% |
| `once`, 200, on 9, 60 s, every fault | 100 | 0.13% | 19,625 | 9,703 | 1,930 | 0.009% |
| with trunks, 16 machines, 60 s: `once`, 400, on 15 | 77 | 0.73% | 273,490 | 13,100 | 64,174 | 0.17% |
| the same with two threads at each end | 77 | 0.13% | 42,872 | 9,160 | 9,374 | 0.023% |
| `once`, 320, on 15 | 61 | 0.15% | 38,196 | 14,833 | 5,062 | 0.014% |
| `twice`, 128, 8 and 8 hosts, 45 s | 94 | 0.29% | 9,844 | 21,956 | 1,227 | 0.012% |

The first run with trunks shows what the last column is for. One machine's cranes lost three quarters of their messages for two seconds, with no stall of
over 10 ms. That machine's receiver had one thread for 25 cranes, and we infer that it was overloaded; with two threads it did not happen again.

Otherwise there are two causes, and both show with no transport running.

1. **A busy pair stalls for about 150 ms**, as a TCP retransmission does. It came about once a second among 36 pairs at 310 Mbit/s, and never among 132 at 93. On another set of machines it came every other second among 128 at 94. Our
   first layout put all of a host's consoles on one other host, which was the worst choice. `scripts/lab-host` now spreads them over 15.
2. **Every machine freezes once in 120 s**, for 20 to 100 ms, at a phase of its own. Machines of 2, 4, 6 and 8 cores did so alike. All bundles to and from it are late together. A
   crane's three paths all end on one host, so no redundancy covers it. With two hosts for each crane, that alone is about 0.1% of the messages, at any number of
   cranes. **So on these machines a long run will more often fail the 99.9% than pass it**, and the figure without the stalled seconds is the one that judges the transport. A set of 208 machines [was much worse](scale.md#why-4000-failed).

## Why 400 cranes failed in 0.1

It still cannot be proved, because that run kept nothing by the second. Its signature was three crane machines that lost everything together, twice, for up to 762 ms, while their
emulators kept time and their probes were slow to many peers. That is not the freeze, which stops the emulator too and is shorter. It fits the first cause: a tunnel that lost
a segment twice waits 200 and then 400 ms, and three virtual machines on one physical host would lose segments together. We tried to bring it back with 1,400-byte bundles and nine cranes
for each machine. That missed 0.014% on the eleven machines whose records we kept, with no stall of the network; but those machines had 8 cores, and the old ones had 4.
