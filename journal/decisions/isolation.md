# One stream cannot hurt another

In 0.1.0, one crane with valid keys could stop the other streams of its thread, and so could cranes that merely died.
[`docs/runtime.md`](../../docs/runtime.md#isolation) has the rules that now prevent it. The bar: beside the costliest valid
traffic, or beside 1,000 dead cranes, a neighbour keeps 99.9% and gains at most 1 ms at p99.

## Hostile cranes

`hawser bench neighbours --seconds 5`, three runs at 7cbc5fb on an idle AMD EPYC virtual machine with 32 cores. The neighbour
sends 1,000 messages a second, and its p99 by itself is 0.24 to 0.39 ms. **It missed nothing in any run.** Every path has
45 Mbit/s. 0.1.0 had one run of 4 s, through `--program`, before the benchmark pinned its cores; that alone can add a few milliseconds.

| attack | 0.1.0: missed | its p99, ms | now: p99, ms | cores |
| --- | --- | --- | --- | --- |
| **at a receiving centre** | | | | |
| `wide-repairs` | 99% | | 0.45–0.54 | 0.35–0.43 |
| `full-rank` | 42% | 58 | 0.42–0.47 | 0.34–0.37 |
| `jumbo-rank` | 19% | 58 | 0.42–0.60 | 0.33–0.43 |
| `pollution` | 12% | 56 | 0.44–0.47 | 0.36–0.40 |
| `widening` | 2% | 30 | 0.39–0.43 | 0.54–0.60 |
| `epoch-churn` | 3% | 55 | 0.40–0.47 | 0.33–0.39 |
| `handshakes` | 0 | 0.7 | 0.38–0.42 | 0.20–0.24 |
| `tiny-datagrams` | 95% | | 0.76–0.94 | 1.00 |
| `tiny-messages` | 11% | 59 | 0.55–0.68 | 0.71–0.74 |
| `held-messages` | 91% | | 0.57–0.63 | 0.94 |
| `high-water-marks` | 0 | 1.7 | 0.56–0.58 | 0.46–0.51 |
| **at a sending centre** | | | | |
| `reports` | 0 | 0.7 | 0.52–0.54 | 0.33–0.36 |
| `false-responses` | 99% | | 0.51–0.60 | 0.21–0.25 |
| **at a relay** | | | | |
| `scattered-repairs` | 0 | 9.7 | 0.41–0.44 | 0.15–0.17 |
| `scattered-8-paths` | 3% | 57 | 0.57–0.62 | 0.59–0.69 |
| `tiny-forwarded` | 0 | 4.9 | 0.50–0.53 | 0.57–0.63 |
| `initials` | 0 | 1.4 | 0.78–0.82 | 0.16 |

The longest single delay was 6.8 ms, and the largest process had 28 MiB.

The decoder's limit for one call then rose from 320 to 420 µs, and `wide-repairs` was made to come just under it. Three more runs of the
attacks that reach that limit: `wide-repairs` 0.56–0.63 ms, `jumbo-rank` 0.64–0.74, `widening` 0.41–0.45 and `epoch-churn` 0.51–0.56.

### With trunks

A datagram can now hold hundreds of records, so four attacks were added: `packed-records`, `short-records`, `packed-forwarded` and `false-attaches`. In one run of 2 s of
each attack but `short-records`, at 0b28d60 on a quiet EPYC, the neighbour missed nothing. Its p99 rose by 0.1 to 0.75 ms, **except beside `packed-records`, where it rose by 5.9 ms**. A deferred
connection's records were queued one by one, 11,000 in a burst, and that time is in nobody's slice.

Dropping the rest of a datagram once the queue is full did not help; that figure was measured with it. The slices emptied the queue between bursts. Now a datagram may add only one
record of under 32 bytes to a connection's queue. `short-records` is the worst that this leaves. In three runs at 859be34, those two added 0.13 to 0.26 ms.

### Why three rules

- **A budget alone is not enough.** An honest decoder needs several milliseconds at once after a long fade, so the bucket must be
  deep, and an attacker can spend that depth in stalls of the same length. Hence the slices.
- **Slices alone are not enough.** They cannot interrupt a call, and one call could take tens of milliseconds: solving, forgetting,
  or adding the sender's repairs again after pollution. Those now stop and continue. An addition cannot stop half way, so it drops the rows that it cannot afford.
- **Only counted work drops packets.** Measured time includes preemption, so on a busy host it would punish honest streams, and the
  simulator could not show that they stay within the limits. Measured time only defers. It also covers what we did not think to count:
  `false-responses` was held to a slice at a time before it had any limit of its own.
- **A limit on the width of repairs** was the obvious patch. It stops `wide-repairs`, but not `full-rank`, whose repairs look honest.

### How good the unit is

We timed the protocol alone on a busy Xeon, with the attackers of `hawser-lab/tests/isolation.rs`. Each nanosecond of counted
work took 0.3 ns for recoding, 0.5 to 0.7 for dense decoding, 0.9 for `wide-repairs` and 1.4 for `widening`. Wide rows were slower still on the
EPYC, so their coefficients beyond 4,096 now count twice. A message counts 2 µs. On the EPYC, its datagram to a closed loopback
port took over twice that, which is why the message attacks use more than their 27% of a core. `tiny-datagrams` also pays for reading 230,000 datagrams a second.

### Honest streams

They must never reach a limit. `hawser sim` prints `over budget` if one does. We played 15 demanding streams (windows of 256, jumbo
symbols, 20,000 messages a second, frames of 600 symbols, 60 kB messages, deadlines of 1 s) over three kinds of bad radio with the fibre cut.
The fullest bucket reached 25% of its depth. In 5,000 runs of the swarm nothing was dropped, and the fullest reached 11%.
`hawser-sim/tests/work_budget.rs` keeps the hardest cases.

Three drafts failed this check. The relay's first budget, half the present one, was too small for 20,000 small messages a second at 15% loss.
Counting all coefficients twice dropped 92 rows of the stream with the largest frames, and a limit of 320 µs for one call still dropped 57.

### An honest upload did reach one

At e54722b, 48 Mbit/s with a deadline of 500 ms missed 18%, and took the commands of its connection with it. There were three causes.

1. **Repairs overtook the sources.** A source could wait half its deadline for its planned path. The fibre's queue filled to 230 ms while the stream's rate was
   being measured, and never drained. Dense repairs on the radios then arrived first, and the receiver decoded symbols that were not lost. 0.1.0 did the
   same for 40% of the messages, but had no budget.
2. **The budget dropped sources**, and each then had to be decoded. The drops also counted as loss on the path.
3. **The budget was the connection's.**

`long-deadline-exhausts-the-work-budget`, on seeds 1 to 3 where there is a range:

| | missed | work of one receiver in 15 s | decoded | dropped by the budget |
| --- | --- | --- | --- | --- |
| e54722b | 17.7% | | 27% | 85,700 |
| the budget by urgency, and drops not counted as loss | 12.5% | 1.9 s | 15% | 57,900 |
| and repairs dropped before sources | 0.005 to 0.007% | 1.8 s | 28% | 31,000 |
| and a source waits at most 25 ms | 0.001 to 0.003% | 0.49 s | 5% | 100 to 230 |
| or at most 15 ms | 0.001 to 0.003% | 0.23 s | 1.5% | 0 |
| **or only until a dense repair would overtake it** | 0, 0 and 0.04% | 0.24 s | 1.9% | 0 |

The last rule needs no constant, and leaves a `lean` stream on its one path. It was measured after the changes of [urgency](urgency.md). Its 0.04% are lost only when
the traffic stops at that moment, probably because dense repairs stop with it. Nine scenarios with a deadline of 60 ms missed the same or less with the rule.

**What we got wrong.** Spending by urgency could starve a less urgent stream's polls, and its losses were then reported seconds late. A stream that waits for the
budget now still reports the messages whose marks have expired. `found/losses-wait-for-the-work-budget.toml` fails at 0c247eb.

## Dead cranes

**The cause** was as guessed. With 64 dead cranes on a relay's link, `ss -m` showed 8,390,365 bytes charged to a send buffer of 8,388,608,
`ip neighbour` showed 64 incomplete entries, and 228,861 of the sends had failed with `SndbufErrors`.

**Giving up on silent peers sooner** cannot work. At 100 messages a second each, 1,000 cranes fill the buffer in about 40 ms, before
silence means anything. And a peer whose return path is cut is silent too, but must still be served.

**A new send buffer** whenever one is full ended the blocking, but was not enough. Every three seconds the kernel gives up on all the
neighbours, and answers each queued datagram with an ICMP error, in a timer. When that ran on the relay's core it stalled the relay for 60 ms or more, and
the neighbour missed 2.3%. So the socket now also **reads the neighbour table**, and holds back what the kernel could not deliver anyway.

From the moment of death, in the same three runs. Nothing was missed:

| 1,000 dead cranes | 0.1.0: missed | now: p99, ms | with `--dead-pps 20` |
| --- | --- | --- | --- |
| `dead-at-centre` | 95% | 0.86, 1.12, 1.17 | 2.69, 2.27, 1.81 |
| `dead-at-relay` | 92% | 0.96, 1.03, **1.60** | 10.26, 3.61, 7.34 |

Three later runs gave 1.04, 0.85 and 1.02 ms at the centre, and 1.13, 1.19 and 1.20 at the relay. Against the 0.3 to 0.4 ms of a neighbour
that is alone, **one of the six runs at the relay misses the bar, and so do all at 20 messages a second**. The dead cranes'
consoles still send over 100,000 datagrams a second, mostly heartbeats and handshakes. The same cranes alive gave a p99 of 1 to 48 ms
at one message a second, and 4 to 53 ms at 20: that is about all that one thread can carry. The remedy is for idle and unanswered streams to send less.

### After the change to connections

At 9e46716, the neighbour missed nothing in all 18 attacks, and gained at most 0.74 ms at p99 (one run of 3 s each). **Beside dead cranes it is worse than before.**

| 1,000 dead cranes | p99 alone, ms | p99 beside them, ms | with `--dead-pps 20` |
| --- | --- | --- | --- |
| `dead-at-centre` | 0.49 to 0.51 | 1.26, 1.66, 1.54 | 8% missed; in a second run the honest stream did not deliver |
| `dead-at-relay` | 0.43 to 0.77 | 1.98, 2.14, 1.33 | 17% missed |

Four of the six runs miss the bar of 1 ms. With 20 messages a second the thread is full. In the simulator, such a stream wakes its sender 12 times for each
message, where 0.1.0 woke it 11 times, and each control packet is longer. Most of those are the extra control packets after a message, every 5 ms. They go on
although the peer is dead, because it may be only the reports that are cut. Sending fewer of them after a long silence is the next thing to try. No profile has been taken.

### Backing off

An end now calls a missing peer at every tick for 500 ms, and then every 60 ms. Its extra control packets go only after a message, as they do to a live peer. Messages and
marks are not held back, because a peer whose reports are cut looks the same. Datagrams a second from the console on one relayed path, 1 to 6 s after the death:

| | e54722b | 563eb66 | to a live crane |
| --- | --- | --- | --- |
| no messages | 120 | 39 | |
| 20 messages a second | 331 | 226 | 189 |

On real processes at 9b5b191, with 1,000 cranes, in three runs of 5 s. The host took 1, 53 and 78 s of processor time from the machine in the three rounds, so only the first was quiet.

| | no messages: gain at p99, ms | 20 messages a second: missed |
| --- | --- | --- |
| `dead-at-centre` | **1.01**, 0.79, 0.71 | 0, 0, **2.8%** |
| `dead-at-relay` | 0.55, **1.22**, **2.81** | 0, **0.16%**, **0.54%** |

Of 30,000 swarm runs from seed 5,100,000, three failed, and those fail at e54722b too.

## What it costs

Alternating with 0.1.0, on the same machine. The later commit also has the rebuilt sender.

| | 0.1.0 | 7cbc5fb |
| --- | --- | --- |
| `hawser bench relay`, ns a packet | 6,106–6,541 | 6,356–6,590 |
| the same with `--streams 4 --pps 200000`, which defers every frame | 2,522–2,775 | 2,773–3,005 |
| `hawser lab` of `fibre-cut` with 48 streams, µs a message: sender | 23.3–26.7 | 24.5–25.6 |
| relays | 30.5–32.6 | 31.2–32.0 |
| receiver | 20.4–24.0 | 22.6–23.9 |

By the medians, a relay costs 5% more, or 11% with very large frames, and a receiver 9%. Only the large frames are outside the spread of the runs, but
an earlier set also had the receiver 6% higher. A profile puts about 2% in reading the clock after each datagram.

## What we got wrong

- The relay first charged each datagram as a send of its own. Large frames were cut into many slices, and cost 45% more. It now charges by the GSO run.
- The first figures were the scheduler's. Linux wakes the receiver of a loopback datagram on the sender's core, and `tiny-forwarded` showed 4.3 to 4.7 ms. With the parties pinned it shows 0.5.
- `scattered-repairs` at the full rate was nearly harmless, because a relay does not recode for a hop that is full. The costliest rate is a third.
- A packet could cost two full calls, one to add its equation and one to solve. The test in virtual time found that when the limit rose.
- The benchmark first compared dead cranes with the same cranes alive, and so could hardly fail. It now compares with the neighbour alone.
