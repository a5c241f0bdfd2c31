# A connection that carries little sends fewer control packets, and lets them ride

**The problem.** At 100 messages of 64 bytes a second, a message took 175 µs over all roles, and over 200 µs after the fibre's cut. The aim was 0.4 of that. **It is at 0.67 and 0.78**, with the lanes, the turns and the new cipher.

Before the cut, each message made 1.5 control packets in each direction, at about 20,000 instructions each, and the relays made 5.2 sends. After it, filler made 14 more datagrams, with a timer every 4 ms on each radio.

## What was changed (a5f7740f)

Instructions are for each message, by callgrind on `hawser sim`, with all paths up. The changes were not timed one by one: two runs of one program differed by 15% on the shared machine.

| change | its own gain |
| --- | --- |
| Paths rest: beside a dependable quickest path, and when long down, they carry every third tick's frames | the receiver's sends: 1.52 to 1.04. Clock samples: 10,200 to 6,900 instructions |
| Varints with one branch, and lengths written in place | with the rests, writing frames: 11,000 to 2,800. Reading reports: 6,100 to 2,700 |
| The estimators' filters are rings, and the controller's rare cases return early | the controller: 5,600 to 3,500 |
| An allocation is kept for up to five ticks while its basis holds | 10,400 to 2,900 |
| A report causes no transmission, unless it changes a state or packets wait | with the lanes' visits for data only, the paths' states: 11,000 to 2,200 |
| A tick rides with a message within 5 ms of its place on a grid, and a relay answers only every fifth hop report of a busy client | with the rests, the relays' sends: 5.2 to 4.2 |
| Filler leaves in two batches for each window, as one run | the relays' sends after the cut: 8.1 to 6.5 |
| Filler shares datagrams on a shared trunk | the sender's datagrams after the cut: 15.7 to 1.9; its sends: 2.2 to 1.2 |

Ticks that cannot ride keep to one grid for all connections of a trunk. What that gains at a centre which only receives was not measured.

`250-cranes-trunked --pps 100 --bytes 64 --streams 100`, on ten cores of a busy machine, one run of each, by turns:

| | sender, relays, receiver (µs) | all | wire ratio | missed |
| --- | --- | --- | --- | --- |
| all paths up: a4f87b33 | 54, 64, 58 | 175 | 14.6 | 0 of 40,000 |
| now | 38, 38, 41 | 117 | 13.0 | 0 |
| the fibre cut after 1 s of 8: a4f87b33 | 65, 75, 63 | 203 | 32.6 | 8 of 80,000 |
| now | 47, 52, 58 | 157 | 34.2 | 13 |

The wire ratio after the cut is higher on real processes, probably because a late timer no longer thins the filler out. In the simulator it is 30.3, against 30.7. At 250 cranes both programs overloaded those ten cores, at 178 and 195 µs.
The control plane's share of a video message fell only from 2.3 to 2.0 µs, by a profile of 64 cranes with the cut in the middle. Paths with long packets do not rest in their direction, and after a cut no radio does.

## Where the rest goes

With all paths up, the kernel takes about 30% of each end and most of a relay: 4.2 sends at the relays, and one each for the report, the delivery and the trunks. That alone is about 60 µs, where 0.4 would be 70.
The ends' own code takes about 30 µs each, with no function over 5%. So the aim needs fewer packets, and not cheaper ones. The leads:

- A slow stream's copies and repairs on the radios could wait for the next message, where the window allows that. They are 1.8 of the relays' sends.
- A relay could make the filler from one record. Each of the 14 now passes three tags.
- A crane sends an Initial in each tick on a path that is cut, which is half a send for each message.

## What failed

- **One batch of filler for each window** saves one more send, but a burst then takes neighbouring symbols together. Of 480,000 messages, half of them in random bursts, it missed 69. Two batches missed 46, and a batch every 4 ms 42.
- **Riding on thin paths.** The control packet goes first, and `k1-radios-too-thin-for-filler` missed 1.1%, against 0.3%. So no tick moves while a path in use has under 4 Mbit/s, or none is active.
- **Riding on an only path.** `commands-wait-behind-a-burst` missed 10.3 ± 1.4 messages against 7.3 ± 1.0, over 60 seeds. So a connection whose one path is over a quarter full keeps its ticks 20 ms apart. One that has lost all others still rides.
- **At least 16 ms between ticks.** A tick that had once waited to the end of its window could never reach a message near the start. They may now be 10 ms apart.
- **Rests beside long packets.** Short control packets and their Acks are what shows that an MTU has fallen, and that took over 200 ms.
- **Echoes in turn.** With the others at rest, only every third packet had the best echo, and a sender's pause left more deliveries unchecked.
- **Rests from a session's start** put off the first report of a slow path, and `S8-first-queue-seed-770019683` got worse.
- **To prefetch the session and its paths** at each tick and control packet, with their histories moved out of line: 170 and 182 µs, against 168 and 184. The guess was that these visits wait for memory.

## What it showed

- The simulator touched the connection in every turn, which gave it a full visit. No test of one connection could have shown a visit that was missing.
- With ticks on a grid, a report can fall between the same two swapped packets again and again. One such packet made a clean path seem lossy, and its target rate fell to a third. A clean path's single gap now counts once it has settled.
- A stream that one path drops was found only by a tally every 250 ms. A loss now brings the next one forward: eight seeds of that test miss 12 on average, against 16.

**Cost.** When the quickest path is cut, the others' reports can be 40 ms later, once. That path's own cut is found as before, and so is that of any path with data. An end with nothing to send notices the cut of a resting path up to 40 ms later.
