# One line for each gap, with its cause

**The problem.** At a4f87b33, an outage of all links and a stalled crane logged the same 26 lines, a stalled centre did not say so, and a cut fibre
or a dead relay logged nothing. The bars: under 2% of a connection's processor time, and the right cause for 95% of 200 random faults, with `unknown` before a wrong one.

## What is recorded

| option | outcome |
| --- | --- |
| the monitor's thread takes snapshots | Not built. A snapshot allocates and copies names, and reads a cold connection. 4,000 idle ones would cost as much as busy ones |
| each end tells the other of its stalls, in a new frame | Not built. Packet numbers already say it: a peer that stood still has skipped none |
| 10 s in steps of 20 ms, as first proposed | 38 KB a connection |
| **64 steps of 50 ms, taken while the worker visits the connection anyway** | **Chosen.** 4.9 KB with three paths, and none without a session. In a long incident steps merge, the silent ones first |

A visit that comes late is the measure of a stall, so no further timer is needed. The protocol gained two sums: the pauses in the peer's control packets, by arrival and by the peer's clock.

**Cost:** 65 of the 32,132 samples of the ends' workers, 0.2%, which is 32 µs a second for each end of a crane. The comparison at each visit is inlined into a function that
has 0.25% in all. (`perf record`, 64 cranes of `250-cranes-trunked`, 8 s, the test profile.)

## The cause

`incidents::random` plays 200 faults of 0.1 to 3 s at 20 random sites, a third of them with the fibre already cut: cuts both ways and one way, killed relays, 70 to 300 ms more delay,
60 to 85% loss, floods, SIGSTOP and restarts. Both ends' lines are judged. Each run is a fresh seed.

| rules | right | unknown | wrong | no line |
| --- | --- | --- | --- | --- |
| sums over the whole incident | 323 | 24 | 26 | 0 |
| the step in which the longest silence ended | 365 | 0 | 12 | 3 |
| and a cut needs an empty step on every path; at a load average of 200 or more | 200 | 3 | 43 | 125 |
| and only a stall as long as the silence explains it | 367 | 0 | 1 | 0 |
| and a feed counts as a visit; a third of the sites send only one way | 350, 362 | 0, 0 | 3, 3 | 0 |
| and a cut is a silence that stands alone | 362, 368 | 2, 0 | 1, 0 | 0 |
| and a pause of under 100 ms amid heavy loss is unknown | 372, 359 | 3, 2 | 0, 1 | 0 |
| and heavy loss needs two steps on each path | 372, 357, 368 | 1, 2, 4 | 1, 0, 0 | 0 |
| **and those 100 ms are 500; on shared cores** | **350, 370** | 5, 3 | **0, 0** | 1, 0 |

The last wrong ones were all of one kind. A cut makes one hole and heavy loss makes many, but only the longest was looked at. A peer that sends only reports is silent for up to 0.3 s at such loss.
The last four rules were chosen on the stored traces of 3,809 lines from the runs before, so only the last row tests them afresh. Replayed, the old rules get 111 of those wrong, and these 6, with 59 unknown.
Three of those runs are not in the table, since two thirds of their faults were heavy loss. The first had 31 wrong of 352, by the old rules. The third, by the seventh row's, had 9 wrong and 22 with no line of 357, as its machine stalled for seconds.
All 6 are from that run: five in the stall, and a loss of 174 ms that left a single silence, which still looks like a cut.

For cuts and stalls, `gap_ms` was off by 14 ms at the median, and 44 ms at worst.

Wrong guesses:

- *That missing packets could be summed around the gap.* A radio's ordinary 5% over a second is as much as a short cut takes, so stalls looked like cuts. A relay also drops what has waited, so delays did too.
- *That a pause in control packets is a silence.* At 70% loss they pause for 100 ms while data still arrives.
- *That a flood shows as shed messages.* Two thirds of them expire in the lanes, and are not counted as shed.
- *That the worker takes a connection's events at each tick.* If it only sends, its ticks ride with its messages, and it seemed to be stalled all the time. The random sites missed that, since all sent both ways.
- *That a sender learns of its losses at once.* The tally can come 300 ms later, so an incident now begins when packets go unanswered.

The third row measures the machine: the sites lost messages all the time, so the faults ran together into incidents of ten seconds, each with one cause. That is a real limit.
An incident with several causes names one. `overloaded`, `peer_overloaded` and `handover` are not among the random faults.
At a terminal of two centres and 12 cranes, half of them idle, takes, releases, stalls, a blackout and restarts gave 54 lines, all with the right cause.

### Read again from the stored steps

The test now prints the stored line of each incident that lacks the right cause. On three cores, seed 0 had 367 right, 10 unknown and 3 wrong. Beside other tests, seed 100 had 326, 10 and 14, and 16 with no line, as faults ran together.

| mistake | now |
| --- | --- |
| A peer that was stopped between writing and sending its packets sent a few late ones, so a stall was `paths_slow` | Late packets count only if the peer was not absent |
| A cut of seconds had no cause if a merged step held its first packet | A silence of half a second needs no empty step |
| One late moment made seconds of heavy loss `paths_slow`, and one short silence made them `unknown` | The longer evidence counts |
| One late step, or one with a full peer, made a flood `unknown` | Those count in a flood only if they last for a third of its gap |

With the first three, seed 0 had 365 right, 12 unknown and none wrong. Eight of the twelve were floods, which led to the fourth.

## The store

Files for each crane would take 340 MB at a large centre for 50 incidents each. Memory alone would lose the history at the restart that follows most trouble.
So there are two pairs of files for all peers, by the length of the gap. One peer with many long gaps can push out the others' charts, but not their lines in the log.

## A peer's events once

Writing them beside the streams' queues could put `controller` behind a stream's `new_epoch`. So each stream still queues them, and the writer keeps the first copy.

## Behind a switchboard

An outside check found that all 12 losses which a host only passed on were called `over_capacity`, with a gap of 50 ms for one of 720. To number a loss looked like shedding a message.
A sender now counts those apart, and a receiver goes by the switchboard's word that its other side is down. In the same faults of 700 ms, all 12 are `upstream`, with 704 to 776 ms.
A shorter loss that was passed on is `unknown` at the receiver. The last messages of an epoch that a change of desk ends are never confirmed, so they no longer count as lost, or begin an incident.
