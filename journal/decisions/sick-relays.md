# Leaving a relay that is sick

## The problem

With the fibre cut, a 5G relay that was 30 ms slower kept all three of its cranes, which missed 0.14 to 0.40%. One that lost 40% kept two. A dead one cost nothing, and no alarm named any of them.
The pool left a relay only if its path *failed* for 280 ms on end, and neither fault does that. When half of 32 relays died, a third of the groups needed up to 0.55 s, because a silent standby was replaced only after 400 ms.

## The options

| how to know that another relay is better | why not |
| --- | --- |
| compare the hop reports of the active relay and the standby | a standby gets ten datagrams a second, and one burst of 20 lasts two seconds there. A radio's bursts hit both, and the relay would have to be believed |
| the relay judges its own clients | it may have only one, and may lie |
| **measure from end to end, ask the trunk's other connections, and try the next relay** | chosen: no new bytes on the wire, and no relay's word counts |

The first two were ruled out by reasoning, and not built.

## The decision

`hop/sickness.rs` has one rule for three figures: the round trip, and the loss in each direction. Each window of 200 ms adds what it has above the usual and a margin to a suspicion, and at 2.5 margins the relay is left by the usual migration.
The round trip is the sum of both raw one-way delays. The clock bounds would not do, since a cut of the fibre moves them by more than the margin.

- **A bad radio.** The 32 cranes of a group share a trunk. While one of them stays as well as it was, the relay is not suspected. A lone crane cannot know, so it tries one other relay, and then takes the new figure for the usual.
- **The alarm** needs five well windows at the next relay. With three, and "better" in the place of "well", a radio that lost 40% got a relay named on one seed of eight.
- **A sick relay is left altogether** for five minutes. The responder knows nothing of back-offs, and waits at the first two relays that have its peer, so it never offered a third.
- **Many deaths.** After 130 ms of silence from all that had the peer, an end calls six relays, and then ten.

## What was measured

On real processes, with the fibre cut, one run each on a busy machine.

| | 0.2.0 | now | by |
| --- | --- | --- | --- |
| one of four relays is 30 ms slower | 3 of 3 cranes stay, and miss 0.14 to 0.40% | none stays, 0.025%, and each raises the alarm | the gauge of the round trip |
| it loses 40% | 2 stay, 0.39 to 0.68% | none stays, none missed, and each raises the alarm | the gauges of loss |
| 16 of 32 relays die | out for up to 0.55 s | up to 0.30 s | calling further at once |

## What failed

- A relay that lost 40% towards a lone console was silent for 130 ms at a time. The crane left and came back every second, and each move wiped the suspicion. Now a relay that is left for silence is backed off too.
- An alarm for any relay that failed again on the return named a healthy one in 1 of 32 runs: a burst of 20 on a slow stream fails a path for 280 ms. It now needs silence, or a bad window, the first time.
- The guard against a rival at the new relay sent a crane back to the sick one at its first burst. The same sent a stream back to a liar (X8). It no longer applies to a move from a relay that has just been blamed, and a relay whose standbys are all backed off gets 700 ms where it had 280.
- The timer for a failing path comes before the gauge for a relay that is 45 ms slower, so no alarm follows. Leaving such a path to the gauge kept a stream for 1.2 s on a relay that held its data back on purpose, where one second is the limit. So the timer stays, and that relay is named when it fails again on the return, after 30 s.

## What is left

The timers for a path that fails, and the guard against a rival at the new relay, are still special cases beside this rule. They still move a slow stream for one long burst of its own radio.
An idle connection measures nothing, and a relay that is slow from a connection's start is taken for the usual.
