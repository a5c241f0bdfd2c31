# Fewer runs: what may wait for a frame

## The problem

A *run* is the datagrams of one send. It costs a relay about 7 µs, and its receiver a cold visit. In `250-cranes-trunked` at fc9a5e13 a crane got 1,030 a second with all paths up, and 840 after the fibre's cut.
A trace of every send, by the kinds of its records and by what ended the run before it, showed why:

| runs a second, from the relays to one crane | all paths up | after the cut |
| --- | --- | --- |
| one for each frame and path | 710 | 480 |
| commands on the quickest path, between two frames | 85 | 85 |
| small copies and repeats on the microwave | 165 | 20 |
| a second short datagram behind a frame | 35 | 50 |
| repairs that did not leave with their frame, mostly the relay's | 20 | 150 |
| the cut path's control packets | | 45 |

A crane that sends video had 380 more after the cut, because its repairs could not overtake a frame's short last source.

## What each change gains

Runs a second for one crane. They are from the lab with 16 to 32 cranes, one run each, so allow a tenth. Each change has its own rows in the trace. Their processor times were not measured one by one.

| change | runs |
| --- | --- |
| [Removed again](#what-failed): a path that stands by *holds* its copies and dense repairs for the next frame, if that is expected within 0.4 of its window and both fit its burst. A control packet takes them along | 5G, all paths up: 245 to 150. Microwave: 255 to 145 |
| Small copies wait a whole frame, also in long fades | microwave, all paths up: 165 to 0 |
| A second short datagram is padded, if that adds at most a 24th to its run | 35 to 50, to under 5 |
| A short source goes last towards a relay too. The relay drops a repair again that had only overtaken it | with the padding, a sending crane's two radios after the cut: 1,110 to 630 |
| In short fades the sender lets its relay *batch*: repairs leave up to a frame early, and may make a queue of 4 ms | 5G after the cut, without commands: 385 to 290 |
| Receipts that show no loss wait 7 ms, or leave with a tick | `250-cranes-edge`, sends of a crane on each radio: 245 to 200 |

Together a crane got 635 runs with all paths up (about 840 without the hold, by subtraction), and 710 after the cut. A sending crane makes 0.38 sends for each message, where it made 0.60.

**The time hardly fell.** These are 250 cranes with rings, three runs by turns, together with [the relay's own changes](relay-speed.md#once-for-each-run) and with the hold and the resting Initials, which were removed later.

| µs for each message: sender, relays, receiver | before | after | runs sent |
| --- | --- | --- | --- |
| `250-cranes-trunked` | 11.1, 9.9, 11.5 | 11.0, 9.4, 11.7 | 0.70; 0.63 |
| `250-cranes-video-up` | 14.0, 8.2, 8.3 | 13.0, 8.1, 9.0 | 0.82; 0.57 |

**So a centre that receives pays for most of what its cranes save.** A dense repair that overtakes a short source makes it decode that source. In one profile of the simulator, coding took 4.3% of the time, against 3.2% with sources first.
That is about half of the rise. Not tried: to let only sparse repairs overtake, or to take a run's sources first at the receiver.

The wrong guess was that all runs cost alike. Those that were easiest to remove were short, or followed another to the same crane.

## What it costs

% missed in the simulator, with the standard error over fresh seeds. These are from before the relay's longer queue, and before receipts could leave with a tick.

| | before | after |
| --- | --- | --- |
| `fibre-cut` with 8% of loss, 6.7 million messages | 0.0113 ± 0.0011 | 0.0107 ± 0.0010 |
| 2,100 cuts, each after 3.5 of 3.7 s | 0.0031 ± 0.0004 | 0.0038 ± 0.0006; with no hold 0.0034 |
| 1,260 more | 0.0025 ± 0.0005 | 0.0034 ± 0.0007; with no hold 0.0032 |
| `long-fades` | 0.049 ± 0.006 | 0.050 ± 0.006 |
| `edge/fades`; its air ratio | 0.0088 ± 0.003; 1.42 | 0.0086 ± 0.003; 1.45 |

So a cut may cost a quarter more, which is 0.06 messages. That is within the noise, and no single change explained it. The wire ratios did not change.

## What failed

- **The hold** (3670614b, "Let redundancy leave in fewer runs"). With it, `pauses_in_turn_while_a_route_becomes_shorter…` had 58 silently late messages, and `jitter_and_cuts_make_no_message_be_named_as_late` failed.
  Both passed with only the hold switched off. The cause was not traced: it may only have shifted a sample into [N18](../bugs/limits/N18-N20-two-clocks-cannot-show-every-pause.md). It gained too little time for that doubt.
- **An Initial only with each hop report, once a path has been cut for 2 s** (e889c8c8, "Let a relay's repairs join a frame, and a long-cut path rest; take no memory ahead for recoding"). It saves 38 of a crane's 65 sends on that path.
  But a relay that returned after 6 s then had all its streams after 1.4 s, where a second is promised.
- **Early repairs alone** saved the relay no run. It kept its repairs out of any queue over 1.5 ms, and a frame is such a queue.
- **Holding for as long as the mean rate fits the burst.** Half of the batches then overflowed it, and took a second run.

## What is left

- After the cut, 565 of the 710 runs are frames and commands, which cannot wait.
- A lossy path's pacer can take random bursts for a short queue, and halve its burst for good. Each frame then takes two runs.
- **Slow streams gain almost nothing:** 4.9 sends of the relays for each message, against 5.0. After a cut a message, its repeat and a batch of filler leave at three times, each for a reason.
  Filler is shorter than a source, so it would be a run of its own even if it left with one.
