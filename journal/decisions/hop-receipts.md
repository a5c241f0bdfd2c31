# Hop receipts: feedback on one short, lossy hop

These are not [a gateway's receipts](gateway-receipts.md), which tell an application what became of a message.

## The problem

With the fibre cut and both radios in fades of 10 ms, blind repairs miss about 0.06% for 2.9 times the bytes, and single streams break the 99.9%.
A search over codes with no feedback had found only a fifth left to gain. But a relay at the edge is a few milliseconds from its crane, and its
path has 15 to 30 ms to spare. A trial in which the crane told that relay what it had missed a seventh as much. That trial was told by hand which hop had
receipts, when to probe and when to keep the blind repairs, and no one setting passed all of `scenarios/edge/`.

## The design

[The protocol](../../docs/protocol.md#hop-receipts) has the rules. The choices that the trial had left open:

| question | choice | why |
| --- | --- | --- |
| How is the hop measured? | A receipt echoes the path's packet number. On a lossy hop one with no bitmap rides with each Status, and only a short hop is asked for more. | The trial echoed a symbol, which a repeat makes ambiguous, and which a path with only repairs never has. There are no trials and no back-off, and a long hop pays 100 bytes a second. |
| Who decides on blind repairs? | The sender. A relay says only how long its receipts take. | The policy stays in the allocation, for each stream's own window. |
| Which round trip? | Three: the least says whether to ask; the mean and two deviations when a receipt is overdue; a high one, which falls by 5 ms a second, whether blind repairs may go. | A spell of jitter must be remembered until the next one, but only for the last question. |
| Where does the bitmap start? | At the first symbol that is still wanted. | It is usually empty, and never claims a symbol that is too old for it. The trial's took those for known, so a relay would have skipped them. |
| How does a skipped packet count? | The receiver makes its payload again, and checks the sender's tag. | Loss, delay and rate are measured as before, with no new trust in the relay. A dense repair costs the receiver one encoding. |
| How is a radio's rate known? | The second quickest path skips nothing for 0.7 s in each 8, and nothing after it has had a queue. | The phase is the host's clock, so the cranes of a cell test it together, as a cut would. The third path is not tested: `tight-radios` needs it to skip. |
| When is a stream probed? | When the hop's packets are over 1 ms apart on average. | The hop sees that by itself, so video is never probed. |

A lone lossy path keeps its blind repairs, and so does a stream with a `target_miss`. A hop has time for one or two repairs, which is enough only beside another copy.
While a lone path has a queue it has no receipts at all: its relay's repairs kept a short queue overflowing, in spite of ECN.
A stream with a `budget`, a window of over 200 ms, or more than 256 symbols in its window has no receipts. Nor has a path with no relay.

## What each part gains by itself

% missed (wire ratio, air ratio), from `hawser sim` on seed 101 at the files' full size, while this was built. A run has 3 million messages, and misses come
in clumps: allow a quarter at 0.007%. The last figures are in [the manual](../../docs/performance.md#relays-at-the-edge).

| change | file | without | with |
| --- | --- | --- | --- |
| receipts and hop repairs, with no skipping | `fades` | 0.053 (2.94), on the file's seed | 0.0085 (2.32, 2.32) |
| skipping | `fades` | 0.0085 (2.32, 2.32) | 0.0066 (2.27, 1.37) |
| skipping | `jitter-spells` | 0.017 (2.87, 2.87) | 0.022 to 0.028 (2.76, 2.04); with no receipts at all 0.022 (2.87) |
| all of it | a recorded 5G hop of 7 ms, with fades | 0.129 (2.85) | 0.057 (2.38, 1.49) |
| overdue by the mean, and not by the high round trip | the same | 0.057 (2.38) | 0.049 (2.43); nothing in `fades` |
| a hop stays lossy for 10 s, and a path that is down keeps its request | `fades-of-20-ms` | 0.040 (2.45, 1.63) | 0.034 (2.28, 1.38) |
| probes in place of filler | `commands-alone` | 0.0039 (30.3) | 0.0022 (12.0), all of it in the second after the cut |
| receipts leave up to 1 ms early, on a visit for data | `fades` | 0.0066 | 0.0061, which is no change |

On 400 fresh port days, whose hops are mostly long, it missed 0.0004% (3.05) against 0.0005% (3.07) before. With 64 cranes of `250-cranes-edge` on real processes and rings,
a message took 23.6 and 24.4 µs, against 24.1 with receipts off: the receiver pays about 0.7 µs for its sends, and the sender and the relays save that in repairs. In the lab, `fades` misses two to three
times what the simulator says, with the links' emulator 1.7 ms late (p99). Shorter turns on a lossy hop were not tried.

## What lost

| tried | result |
| --- | --- |
| A last chance 8 or 16 packets before the deadline, in place of 12 | 0.0085 and 0.0072, against 0.0066. |
| One more repair, 6 ms before the last chance | 0.0090, and 0.03 more bytes. |
| Repair at the last chance if the newest receipt showed a fade | Nothing in `fades`. On the recorded hop 0.044 against 0.049, for 0.02 more bytes where little was left under the limit. |
| Probes 0.5 ms apart, in place of 0.7 | The same misses, for 12.5 times the bytes. |
| A longer delay where the hop has time: up to 6 ms ("Let each hop's spare time set how often its receipts come", 57055e28) | It saves about a third of the receipts, and `fades` missed 0.008. But the first 4 s of `tight-radios`, which hold the cut, missed 0.25% against 0.08% (six seeds, 12 cranes). A flat 6 ms missed 0.35%. The cause was not traced: probably the longer timeout brings back blind repairs just when 5G has a queue. |
| No receipts once the window is too short for a repair | A queue shortens the window, and only skipping ends that queue. The microwave of `tight-radios` carried 0.59 of the stream in place of 0.2. So a round trip of up to 10 ms always has them. |

**Combinations.** A hop repair holds one symbol. The trial had measured 0.0095% for that, 0.012% for a mix of four missing symbols, and 0.038% for the whole window.
A mix repairs nothing until enough have arrived, and the rest of a fade takes some. No case was found in which it does as well, and none was measured again. The sender's own repairs,
and a relay's blind ones, are combinations as before.

## Wrong guesses

- *A receiver's reported loss says whether its hop is lossy.* It follows the last few hundred packets, and falls to nothing between long fades.
- *Half a repair for each packet is a cap.* A sender's repair is a packet too, so false receipts got 0.92 for each message. And a new request started with full credit. A liar in the simulator found the first.
- *One long gap says little about a stream's pace.* With a short memory, video was taken for a slow stream after each pause.
- *Some special cases will become needless.* None did. Staggering, delegation, the profiles and filler are all switched off on a short hop, and all still needed on a long one.

## Left open

- `fades-uplink` with one copy, where the other radio sends only what is overdue. It would trust one relay's receipt for another path.
- The instant of a cut on tight radios is most of what `tight-radios` misses.
- The fuzz target `receipts` has run on 3,000 random scripts, and not yet under libFuzzer. Its corpus is 60 of those.
