# A relay's heartbeat

## The problem

With the fibre cut, the death of 5G's relay left the microwave alone until the initiator had heard nothing for 130 ms ([Z36](../bugs/open/Z36-a-relays-death-after-a-cut-costs-too-much.md)). On real processes the gap was up to 113 ms, and a crane's watchdog trips at about 150.
The limit was that long because silence says little. A radio fades, and a crane that sends no video sends a control packet only every 20 to 60 ms. But the centre's hop to its relays is a wire, 5 ms long.

## The options

| option | what it gives | why not |
| --- | --- | --- |
| A shorter limit, 15 ms, and nothing else | A review's trial: the worst gap fell from 111 to 30 ms towards the crane, and from 89 to 68 ms away from it | Every fade of the crane's radio changes the relay |
| The end asks when it hears nothing, and there is no heartbeat | No change of the wire | As many datagrams, half of them sends at the centre. And the verdict comes a round trip and a pause later, for the same tolerance of stalls. Reasoned, not built |
| Send through the standby too, from 45 ms | No change is ever needless | Both relays share the crane's radio, which has no room for a second copy. Not built |
| Heartbeats from the standby too | No need to ask it | Standbys are otherwise silent, so each would send 250 a second. Not built |
| **Heartbeats in the pauses of the active trunk, and the standby as a witness** | below | chosen |

## The design

[The protocol](../../docs/protocol.md#failover) has the rules. There is still one way to leave a silent relay, `Pool::choose`. The heartbeats only let it know sooner, and 130 ms remains for hops that have none.

- **Once for a trunk.** The relay compares each trunk's packet number every 4 ms, and the end compares its time of last arrival. So no packet pays anything, and a centre's trunk, which is never silent, gets no heartbeat.
- **The standby is the witness.** If it does not answer either, the fault is this end's link or thread.
- **The peer is told on every path.** The first packet through the new relay may meet a burst of 20, which lasts long when only commands flow.
- **Either role may notice,** but a responder only in a shared trunk. Otherwise each of 4,000 cranes would get heartbeats on its fibre, and on a radio that has not yet lost anything.

## What each part gains

In the simulator: the fibre is cut, 5G's relay dies, and both radios lose 5%. The figures are the milliseconds of video that a stream loses in that second, as the mean of 6 streams on 16 seeds, and of the worst. With no death they are 0.5 and 18 in fades.

| | from the crane, fades of 10 ms | to the crane | from the crane, bursts of 20 | to the crane |
| --- | --- | --- | --- | --- |
| 0.3.0 | 3.7; 68 | 3.6; 93 | 5.8; 86 | 5.9; 72 |
| failed after 25 ms, and the peer is told | 2.1; 52 | 0.9; 28 | 2.3; 56 | 0.5; 20 |
| and three quarters of the live symbols are sent again | 1.9; 48 | 0.8; 17 | 1.6; 42 | 0.1; 6 |
| and all of them | 1.8; 43 | 0.6; 14 | 1.5; 41 | 0.1; 7 |
| failed after 40 ms, three quarters again | 2.3; 53 | 1.1; 27 | 2.2; 55 | 0.4; 15 |
| **failed after 40 ms, all again** | 2.0; 47 | 1.0; 24 | 2.0; 53 | 0.5; 16 |

With the cranes as initiators, and a centre that only responds, the mean fell from 12.1 to 5.4 ms. The frame's own gain was not measured apart.

On real processes, with one crane through its host, the fibre cut and bursts of 20. These are six runs of each on three shared cores, with a draft that asked after 11 ms. Each cell has the worst gap of the video, and the messages that it missed in each run, at 2 in a millisecond.

| | from the crane | to the crane |
| --- | --- | --- |
| 0.3.0 | 113 ms; 45, 7, 0, 115, 206, 0 | 29 ms; 0, 2, 25, 0, 0, 0 |
| failed after 25 ms | 43 ms; 0, 58, 0, 0, 30, 43 | 41 ms; 28, 0, 0, 4, 23, 0 |
| failed after 40 ms | 81 ms; 135, 0, 90, 52, 56, 96 | 28 ms; 0, 0, 22, 48, 3, 0 |

Whether a burst meets the death decides each run, so six runs show no gain in the mean at 40 ms, and cannot rule one out. The processor time of the heartbeats, and needless changes on a loaded host, have not been measured on real processes.

With the product, `tests/failures/gaps.py --through-host` held its bars in three runs of each of four cases, on busy cores. The worst gap was 27 ms when the fibre's relay died, and 47 ms in a cut, where 5G's or the microwave's relay died or 5G's stalled for 100 ms. One run missed 74 messages, and the others at most 9.

## 25 or 40 ms

25 ms loses less, and was the first choice. But a relay that becomes 30 ms slower is also silent for 30 ms, once. It was then left before [its sickness](sick-relays.md) was measured, so no alarm named it, and two tests of that failed.
A stall of 30 ms also costs as much with a move as without: 0.65 and 0.71 ms. With 40 ms, neither changes the relay. To have both, an end would have to measure the round trip to the relay that it has left.

## What is left

Video from the crane cannot be saved as a whole. It is lost on 5G from 20 ms before the death until the crane hears of the move, 70 ms after it, and only the last 33 ms can be sent again. So the microwave is alone for about 55 ms.
In about one death of three it has a burst then. That costs about three times its own length, apparently since its copies are staggered, and so depend on older symbols. With messages at random times, the mean on 40 seeds is 8.6 ms (6.1 with 25 ms), so **the aim of 5 ms is missed there.**
The test of that aim is expected to fail, and the bug stays open. The next step is to tell the crane already when the standby has answered, so that it stops staggering.

## A race in one scenario

`found/S1-seed-770120997.toml` missed far more than its record. Two senders race there when a long queue ends, and the heartbeats shift a retry by 9 ms. With that end moved over 60 ms, 0.3.0 misses 2,836 to 5,423 messages of the bulk stream, 4,121 in the mean, and this design 4,099.
So a test over those 60 instants has replaced two rows of the record.

## Wrong guesses

- An end that is awake seemed to be one that needs heartbeats. But an idle end wakes for a lost keep-alive, and one such wake took it over its 40 datagrams a second. It now needs messages.
- A failing count of heartbeats was twice taken for a radio that looked clean. The test had counted an earlier second. The two guards that came of it stay, on reasoning alone: the end counts outages as loss, and the relay also asks for a clean hop towards itself.
