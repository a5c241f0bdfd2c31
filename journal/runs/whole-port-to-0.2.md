# The runs of 200 to 4,000 cranes up to 0.2.0

**4,000 cranes have not passed their scenario. The largest step that has met the 99.9% is 400 cranes, and the largest that has passed in full is 200.** In both, every packet
crossed the real network twice, through pools that all the cranes shared.

- **400 cranes put 99.974% of 48 million messages on time**, and the worst crane 99.61%. That meets both of the scenario's limits. The run still fails, because 12 losses were
  reported over 100 ms after their deadline, in a second in which the test network held packets for up to 225 ms.
- **All 4,000 have run at once, at full size, but only at an older commit** (03499c7), and 98.3% were on time. That run was not repeated,
  because the smaller steps show that it would fail again on these machines.
- **No run has breached a safety promise.** Nothing was wrong, out of order or silently late.
- **Most misses come from the test machines.** They are virtual, and under load some lose 30 to 50% of their processor time. In the seconds with no stall of a host or the network, about 0.01% missed.
  That is evidence and not a pass.
- With 1,008 cranes, a centre was back 0.34 s after its restart, and 100 cranes were handed over in 0.31 s.

The sizing guide is extrapolated. The journal lists every run, with the causes.

## Results

**Each column is one run of 60 s.** All but the last are at f9bbffd. Three more runs of 400 that crossed once, with other groups and machines, missed 0.046, 0.18 and 0.21%, and failed too.

| cranes | 200 | 400 | 400 | 1,008, more faults | 4,000, at 03499c7 |
| --- | --- | --- | --- | --- | --- |
| each packet crosses the real network | twice | twice | once | once | once |
| machines, and how many they were chosen from | 28 of 40 | 56 of 72 | 25 of 40 | 65 of 72 | 200 of 208 |
| cranes on each machine for ends | 14 | 14 | 16 | 16 | 20 |
| connections in a group | 1 | 1 | 2 | 2 | 1 |
| verdict | **pass** | **fail** | **fail** | **fail** | **fail** |
| breaches of safety | 0 | 0 | 0 | 0 | 0 |
| missed, in all (limit 0.1%) | 0.062% | 0.026% | 0.071% | **0.42%** | **1.70%** |
| worst crane (limit 1%) | 0.37% | 0.39% | 0.9995% | **8.7%** | **63%** |
| losses reported over 100 ms late (limit 0) | 0 | **12** | **261** | **1,972** | **168,607** |
| cranes below 99.9% | 42 | 25 | 52 | 408 | 3,228 |
| longest gap, ms | 105 | 231 | 276 | 1,311 (the restart) | 1,347 |
| p50, p99.9, ms | 31.0, 53.2 | 31.3, 53.0 | 30.8, 54.3 | 31.3, 56.2 | 30.4, 56.4 |
| wire ratio | 2.85 | 2.87 | 2.87 | 2.88 | 2.92 |
| missed when a host stalled | 0.025% | 0.047% | 0.31% | 0.94% | 3.80% |
| missed when only the network did | 0.25% | 0.054% | 0.26% | 0.31% | 0.079% |
| missed without the stalled seconds | 0.014% | 0.011% | 0.010% | 0.015% | 0.016% |
| the cranes' seconds that this leaves out | 27% | 37% | 22% | 48% | 62% |
| cores: senders, relays, receivers | 9.0, 6.2, 6.8 | 16.8, 13.0, 13.1 | 16.0, 14.5, 12.8 | 40.7, 34.6, 31.9 | 128, 108, 110 |
| cores for each crane | 0.110 | 0.107 | 0.108 | 0.106 | 0.086 |
| resident MiB: senders, relays, receivers | 324, 547, 351 | 670, 1,087, 743 | 567, 1,859, 611 | 1,894, 4,648, 1,567 | 4,847, 14,797, 5,929 |
| the same without the program's file | 183, 179, 213 | 390, 347, 469 | 316, 544, 365 | 926, 1,389, 952 | |
| relays on each path | 14 | 28 | 50 | 126 | 400 |
| fibre relays, least to most, 1,000 datagrams/s | 8–13 | 8–14 | 2–10 | 2–10 | 3–11 |
| 5G relays | 26–38 | 21–41 | 5–30 | 4–31 | 11–37 |
| microwave relays | 17–31 | 18–34 | 4–24 | 5–24 | 8–33 |
| processor time stolen: median machine, worst | 2.7%, 12% | 4.1%, 26% | 6.1%, 19% | 8.7%, 33% | 5.2%, 49% |
| checker's clock error, ms | 1.1 | 1.7 | 1.8 | 2.6 | 4.0 |

A second is stalled for a crane if one of its hosts, or the network between them, stopped for over 10 ms.

A crane costs less on a fuller machine. With the same 16 on each, it cost 2% less at 1,008 than at 400. At 03499c7, with 20 on each, it cost 3% less at 4,000 than at 400.

### Faults under load

Every run cut the fibre for all cranes at 20 s, and killed a 5G relay from 40 to 50 s. The run of 1,008 had these as well, and so had one of 4,000 at 03499c7.

| fault | 1,008 cranes, at f9bbffd | 4,000, at 03499c7 |
| --- | --- | --- |
| a machine with one relay is destroyed, and another is paused for 4 s | no breach | no breach |
| 100 cranes are handed to new senders with a higher generation, on the same machines | the last moved in 308 ms | 310 ms |
| the senders of one centre of three are killed, and start a second later; 2 s is allowed | the last was back after 344 ms | 873 ms |
| missed by the cranes that kept two paths; 0.1% is allowed | **0.43%** | **1.10%** |

The shares leave out the messages around the centre's restart, as the scenario's rules do. With them, 1.12% missed at 1,008. The relay faults were light: they took a relay from 25 cranes.

A relay with over 1,000 connections was restarted on one machine: see performance.

## How it was run

The scenario is `kestrel-trunked.toml`, with its limits unchanged, in the lab's two layouts, with `--pps-per-thread 23000`.

- **Machines were left out before each run**, for the stolen time or the network stalls that they had shown in earlier runs. No machine's results were left out afterwards.
- **These runs do not show what trunks save.** A group of 32 would put 0.9 Gbit/s between one pair of machines, and this network stalls at 200 Mbit/s. Groups of four took 15.5 µs a message at the senders, against 19.4 for groups of one.
- **The pools are not the scenario's 32.** Where a packet crosses once, each machine's cranes have two relays for each path, on that machine. Where it crosses twice, a crane's three relays are on three machines.
- **The machines were virtual**, with 8 cores, and their processors differ by up to a factor of two. Their network runs through tunnels that use the same cores. The lab's own proxies and load took
  another 0.075 to 0.095 of a core for each crane.

This is the bare network, with no transport running (`hawser lab bare`), a few minutes before the runs. Each machine sent 950 Mbit/s to 20 others, for 5 s.

| median machine, worst machine | 40 machines | 72 machines |
| --- | --- | --- |
| bundles lost | none | none |
| delay above the least, p99, ms | 3.8, 33 | 4.4, 19 |
| the same, p99.9 | 9.2, 43 | 9.7, 41 |
| processor time stolen | 2%, 34% | 2%, 28% |
| machines with over 5% stolen | 8 | 26 |
| machines that stalled for over 10 ms | 3 | 9 |

## Sizing for Kestrel

**All of this is extrapolated.** No machine in these runs held more than 20 cranes' consoles, and no relay had more than 67,000 datagrams a second. Try one centre machine and
one relay at their full load (`hawser lab`, `hawser bench relay`, performance) before buying the rest.

One crane's stream is 16.3 Mbit/s of messages. In the run of 4,000 at 03499c7 it put this much on each path's busier hop:

| path | before the cut, Mbit/s | with the fibre cut | the port before the cut, Gbit/s | with the fibre cut |
| --- | --- | --- | --- | --- |
| fibre | 18 | 0 | 71 | 0 |
| 5G | 18 | 25 | 74 | 101 |
| microwave | 17 | 19 | 69 | 74 |
| all at once | 54 | 44 | 214 | 175 |

These are means. A crane's own links need the scenario's 45, 40 and 30 Mbit/s, to pass a video frame in time. **A fibre cut moves every crane at
once, so buy the radios for the last column.** A direction with only slow streams, such as a crane's status, then also carries filler: up to 2,000 datagrams a second and 1 Mbit/s
on each radio. The figures here leave that out. Filler backs off where there is no room for it, and those streams may then miss about 0.2%.

With 20 on a machine in groups of four, a crane took 0.029 of a core at its sender and 0.030 at its receiver. The relays' cores below
are from the benchmark: about 5 for 500,000 packets a second.

| | machines | each holds | cores used, to buy | memory | network |
| --- | --- | --- | --- | --- | --- |
| a centre of 1,500 cranes | 6, and a spare | 250 cranes | 9, 16 | 2 GiB | 14 Gbit/s, so 25 GbE; 81 Gbit/s in all |
| a centre of 1,250 | 5, and a spare | 250 cranes | 9, 16 | 2 GiB | the same; 68 Gbit/s in all |
| fibre pool | 32 | 125 cranes, and room for 224 | 4.5, 8 | 1 GiB | 4.0 Gbit/s each way, so 10 GbE |
| 5G pool | 32 | the same | 6.5, 12 | 1 GiB | 5.7 Gbit/s each way, so 10 GbE |
| microwave pool | 32 | the same | 4.5, 8 | 1 GiB | 4.2 Gbit/s each way, so 10 GbE |
| a crane | 1 | itself | under 0.2, 1 | 64 MiB | its three links |

- **Room for a failed relay.** Cranes choose their relays in groups of 32. The fullest of 32 relays gets up to six groups, and a dead relay
  can add another. So the relays' figures are for 224 cranes. Set `max_connections` to that, and a full relay sends newcomers to the next.
- **A large pool costs a crane more while its link is down.** The crane then calls four relays of that pool 50 times a second, and each of the others every 400 ms. At 03499c7 it called them all at the full rate.
- **A centre's spare** takes over when cranes are moved to it in the inventory, or by a hand-over.
- **Give it real cores and a quiet network.** Once the fibre is cut, the microwave has 20 ms to spare. A machine that stalls for longer loses messages,
  whatever the code does.
