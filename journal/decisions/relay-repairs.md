# Relays that make the repairs

## The problem

In long fades the best repairs are [sparse](repair-shape.md): one to three symbols, the last of them just before its deadline. A relay could make only dense ones. So it made 0.1% of the traffic, and
the sender sent 2.9 times the stream through a centre's uplink, for loss that happens behind the relay.

## The design

The sender asks for a ratio of sparse repairs in its hop report. The relay runs the sender's own interleavers on the sources that it forwards. It now has a timer, since the last repair of a frame is due long after the frame.

**Who decides.** The sender, because only it knows the other paths. It asks only if the path is active, loses at least 1%, does not stall and has had no queue for 30 s. It asks only where all the repairs are sparse, because the receiver's count cannot tell them from dense ones. And it first makes the repairs itself for 0.7 s.

**Which hop loses.**

| option | outcome |
| --- | --- |
| The relay scales the request by its next hop's loss, as it does for dense repairs | Not built. That figure falls to nothing between two fades, which is harmless for dense repairs and would stop these. |
| **The relay says that it gets nearly all of the sender's datagrams** | Chosen. It is one flag in its status. |

**Trust.** The sender leaves out only the repairs that the receiver has counted. So a relay that restarts, is overloaded or only pretends is replaced within a second. Until then the path still carries its copy, which is better than a cut.

**A symbol's age.** The end of a large frame waits in the sender's queue, and has less time left when it reaches the relay. The symbol's timestamp is not encrypted. The relay compares it with the quickest recent source, and needs no common clock.

## Measured

Twelve seeds of six streams for 30 s, with the fibre cut. The sender's ratio is its bytes for each byte of messages.

| scenario | missed, sender repairs | missed, relay repairs | wire ratio | sender's ratio |
| --- | --- | --- | --- | --- |
| `long-fades` | 0.0546% | 0.0578% | 2.90 → 2.92 | 2.90 → 2.35 |
| `short-fades`* | 0.0177% | 0.0207% | 2.89 → 2.87 | 2.85 → 2.37 |
| `uneven`* | 0.0220% | 0.0248% | 2.87 → 2.86 | 2.83 → 2.37 |
| `fibre-cut`* | 0.0015% | 0.0028% | 2.90 → 2.85 | 2.74 → 2.38 |

\* With the relay's repairs leaving up to 2 ms early. The chosen value is 1 ms. The whole table is from before the wait of 0.7 s.

So the sender's uplink carries a sixth less, for a few more misses. Those come from batching. A repair may leave early to share a send, and a relay has packets to send more often than a sender has.

| a relay's repairs may leave early by | missed in `long-fades` |
| --- | --- |
| nothing | 0.0556% |
| **1 ms** | 0.0578% |
| 2 ms, as at the sender | 0.0607% |

## Wrong guesses

- We thought it enough to stop asking when a path is congested. But a relay does not know a radio's real rate, and learns of the change a round trip later. On radios that carry less than they were said to, the misses nearly doubled.
  The wait of 0.7 s and the 30 s after a queue mend that.

  | missed, over 4 to 6 seeds | sender repairs | ask at once | wait |
  | --- | --- | --- | --- |
  | `overstated` | 0.068% | 0.123% | 0.073% |
  | `shared-radios` | 0.108% | 0.194% | 0.114% |
  | `slow-catch-up` | 0.049% | 0.068% | 0.046% |
- A sender far over its token's rate got twice that rate, because the relay's own drops looked like loss behind it. Sparse repairs now count against the sender's token.
- The receiver counts the relay's packets as a share of the sender's. The first version took that for a share of the symbols. With both sparse and dense repairs, the sender then made the dense ones again, and the wire ratio of `fibre-cut` rose from 2.90 to 3.01.
  Two better formulas gave 2.85 with twice the misses, and 2.95. So in that scenario the sender keeps the sparse repairs, and its row above no longer applies.
- We suspected the relay's estimate of the time that a repair takes on its hop. Halving it changed nothing (0.0601% against 0.0607%), and nor did a last chance 0.8 ms later (0.0598%).

## Left

With all three paths up, the radios carry only the sender's dense repairs and no copy. Their relays then hold no sources, and add nothing.
